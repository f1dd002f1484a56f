# A lower `stale_after_ms` on one node voids `REVOKE`

**Found by** the `known` tester, a model (known-13).

**How it showed.** `REVOKE` returned after a second, and another projection answered for ten.

**Cause.** A projection waited for the others by its own setting.

**Fix.** The wait is always ten seconds. The setting can only shorten a node's own answering.

**Test.** `access/stale_after_differs`, and `crates/cli/tests/cluster/revocations.rs`.

**Cost.** A value above 10000 now counts as 10000, and a lower one no longer shortens the wait.
