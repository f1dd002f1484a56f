# A dropped role's session still writes, locks and reads

**Found by** the `access` tester, a model (access-8).

**How it showed.** After `DROP ROLE` or `NOLOGIN`, a session committed an entry under a name that was now another's, locked a table, ran a
receipt and fetched from a cursor. A console login came back with `LOGIN`.

**Cause.** The role was checked only where a plan ran, and only for its state of today.

**Fix.** Every statement and every fetch checks it (`session/src/lockout.rs`), and that error is never recorded as a request's outcome.
A role counts its lockouts, and sessions and passes are tied to the count, so a quick `NOLOGIN` and `LOGIN` ends them too. Each projection also
ends such sessions within a tenth of a second, since an idle one may hold locks. Ending them alone would have left that gap.

**Test.** `access/removed_role_carries_on`, and `crates/session/tests/session/revocations.rs`.

**Cost.** A role that has lost `LOGIN` has one more field in its record. Its clients get `57P01`, or `42501` if they ask first. That holds for
`COMMIT` too, which got `40001` though no retry could succeed; a test in `catalogs.rs` changed with it.
