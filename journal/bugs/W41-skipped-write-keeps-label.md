# W41: a request that failed before its write gave its id and reason to the next write

**Found by** the `clients4` tester, a model. 0.4.0 has it too.

**How it showed.** A query failed, and the `UPDATE` that was sent with it never ran. The session's next, unrelated write was logged under its reason, and `request_succeeded` turned true.

**Cause.** Only a write that was reached used them up.

**Fix.** So does one that an error skips, in a script or before a Sync. After `0A000` for a stale description, or `26000`, it does not: a driver may send those statements again unasked, and the write would have no id.

**Test.** Six more cases in `crates/wire/tests/wire/labels.rs`, and the regression `failed_guard_labels_next_write`.

**Cost.** None.

**What is left.** A write that its client never sends uses nothing up. `SET LOCAL` is safe from that.
