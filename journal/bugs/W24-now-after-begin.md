# W24: `now()` was the time of the first query, not of `BEGIN`

**Found by** the `txn` tester, a model.

**How it showed.** It was a second late after a pause.

**Cause.** The time was taken when something first asked for it.

**Fix.** `BEGIN` takes it.

**Test.** `a_transaction_knows_its_own_table_and_when_it_began` in `crates/session/tests/session/snapshots.rs`.

**Cost.** One reading of the clock.
