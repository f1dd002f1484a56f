# W24: a cursor showed an older state than its transaction

**Found by** the `txn` tester, a model.

**How it showed.** After `FOR UPDATE` had moved the transaction, the cursor showed the other half of a transfer as not done.

**Cause.** A query keeps its snapshot, and rows that were taken later were checked only at the commit.

**Fix.** If the transaction is at another snapshot, a new batch is compared with that one before it leaves, by `FETCH` or by a portal (`Work::confirm_rows`).

**Test.** `a_cursor_shows_nothing_that_its_transaction_has_moved_past` in `crates/session/tests/session/snapshots.rs`, and the regression `not_one_snapshot`.

**Cost.** See `W24-cursor-turns-quadratic.md`. A transaction that has not moved pays nothing.
