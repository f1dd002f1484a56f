# R18: after a refused token, `ROLLBACK TO` was refused too

**Found by** the `ledger` tester, a model.

**How it showed.** Every later statement got `YD001`, and the transaction was lost.

**Cause.** The token became the transaction's floor before it was checked.

**Fix.** The floor rises only once a snapshot has been found for it, in the session and in `Attempts::begin`.

**Test.** `a_refused_token_is_undone_with_its_savepoint` in `crates/session/tests/session/snapshots.rs`, and the regression `refused_token_loses_transaction`.

**Cost.** None.
