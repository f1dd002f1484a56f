# W24: a reader with a cursor got `40001` after the horizon had moved it

**Found by** the `retries` tester, a model. The fixes of W24 had caused it.

**How it showed.** `FETCH` failed because a row of another table had changed since the move.

**Cause.** Each batch, and the commit, ran the transaction again on the newest snapshot.

**Fix.** Rows are compared at the snapshot that the transaction has, as in `W24-cursor-turns-quadratic.md`. If they differ there, a reader that the horizon moved gets `YD002`. Its commit does not run it again.

**Test.** `a_readers_cursor_is_checked_where_the_horizon_has_moved_it` in `crates/session/tests/session/snapshots.rs`, and the regression `reader_gets_40001`.

**Cost.** None.
