# R17: a committed `UPDATE ... RETURNING` got `40003` when the horizon passed it

**Found by** the `ledger` tester, a model.

**How it showed.** "The transaction committed, but its result cannot be read", with no fault.

**Cause.** The merged row was read back from the newest view, which no longer had that position.

**Fix.** The row is then taken from the entry, which the log keeps. Passing it with the verdict, as was proposed, would have touched every commit's path.

**Test.** `a_write_gets_its_result_though_the_horizon_has_passed_it` in `crates/session/tests/session/snapshots.rs`, and the regression `horizon_puts_write_in_doubt`.

**Cost.** One question to the log, in that case only.
