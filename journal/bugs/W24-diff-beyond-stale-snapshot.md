# W24: an acknowledged position was refused as not committed

**Found by** the `txn` tester, a model.

**How it showed.** A transaction's first query, a `diff()`, got `YD001`.

**Cause.** Transient errors left a stale run unconfirmed, though this one depends on the snapshot.

**Fix.** `YD001`, or a limit, on a stale run makes the statement run again on a fresh one.

**Test.** `an_acknowledged_position_is_not_beyond_a_transactions_snapshot` in `crates/session/tests/session/snapshots.rs`, and the regression `diff_beyond_stale_snapshot`.

**Cost.** One more run for such an error. A position after a waiting transaction's snapshot is still refused, unless the query names it as a token too.
