# W41: after a repeat, a session read the past or wrote as another person

**Found by** the `record` tester, a model.

**How it showed.** In a repeat, `ROLLBACK TO` succeeded and undid no setting, mode or cursor.

**Cause.** Commands about savepoints were answered from the record, so the run had no savepoints.

**Fix.** They really run, and are no longer recorded: see W23.

**Test.** `a_repeat_gets_every_answer_of_its_first_try` in `crates/session/tests/session/repeats.rs` compares the session after each try. Regression: `repeat_ignores_savepoints`.

**Cost.** None.
