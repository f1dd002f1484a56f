# W24: rows that a `FETCH` was refused spoilt the reader's other cursors, and its `COMMIT`

**Found by** the `retries2` tester, a model. The fix of W24 had caused it.

**How it showed.** After one cursor got `YD002`, every other did too. With two such cursors, a read-only `COMMIT` got `40001`.

**Cause.** The refused rows still counted as taken, so each later check stopped at them, and never reached the other cursors.

**Fix.** Each query keeps the rows that were last confirmed, and goes back to them when a check fails (`session/src/transaction/streaming.rs`). The error closes its cursor or portal, so the rest never leave.

**Test.** `rows_that_a_reader_was_refused_do_not_count_as_taken` in `crates/session/tests/session/snapshots.rs`, and the regressions `refused_fetch_spoils_others` and `reader_commit_gets_40001`.

**Cost.** None.
