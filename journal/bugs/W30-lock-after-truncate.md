# W30: `LOCK TABLE` locked nothing after the transaction's own `TRUNCATE`

**Found by** the `leads` tester, a model.

**How it showed.** Another client's insert committed at once, and was then wiped out by the holder's commit.

**Cause.** The lock was on the space that the transaction's own catalog named, where nobody else writes.

**Fix.** It is on the space that the committed catalog names. A table that the transaction made needs none.

**Test.** `a_lock_after_a_large_truncate_is_on_the_rows_that_others_see` in `crates/session/tests/session/lock_promises.rs`, and the regression `lock_after_truncate`.

**Cost.** None.
