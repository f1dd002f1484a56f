# R2: the wait limit was taken twice

**Found by** the `promises` tester, a model (finding 6).

**How it showed.** The feed, `daybook.log`, checkpoints, receipts and a read's record each waited 6 s under a limit of 3 s.

**Cause.** Questions to the log were given the setting, not what was left of it. And the limit was renewed when a statement ended, before
its output had waited for its records.

**Fix.** Each question has what is left, and a cancel or a timeout ends it. Only a run's first answer is charged, or a long read of a sound
log would use up the limit. Output has what its statements left, and at least a second, since failing there costs the connection.

**Test.** The tests in `crates/system/src/waits.rs` and `crates/write/src/wait_budget.rs`, `a_cancel_ends_a_wait_for_the_logs_entries` in
`crates/session/tests/session/budgets.rs`, and the regression `wait_limit_renewed`.

**Cost.** After a long wait, a record has less time to be saved before its connection is closed.
