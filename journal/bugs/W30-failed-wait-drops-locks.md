# W30: a wait for one more lock cost a transaction all of its locks

**Found by** the `races` tester, a model.

**How it showed.** After `YD003` in a savepoint, others wrote the holder's table, and its `COMMIT` got `40001`.

**Cause.** The only way to end a wait was to leave the whole place in the leader's queue.

**Fix.** A place that has a lock stays. Its next `Keep` note awaits no answer, and the leader then withdraws the waiting claim, as it does at a later
step. Those notes are repeated anyway, so a lost one costs 100 ms, and no new message was needed. A late copy can withdraw a claim that
is still wanted, which is then told `Unheard` and made again.

**Test.** `a_wait_that_runs_out_costs_no_other_lock` in `crates/session/tests/session/lock_promises.rs`, and the regression `failed_wait_drops_locks`.

**Cost.** A claim that is granted at the moment its wait ends stays held until the transaction ends.
