# R2: `lock_timeout` was accepted and ignored

**Found by** the `sql` tester, a model (finding 11).

**How it showed.** With 200 ms set, a statement waited 5 s for a lock and got `YD003`.

**Cause.** The setting was older than locks, and its value was thrown away.

**Fix.** A claim first asks the leader without waiting. Only if another holds it does it wait, up to the timeout, and then give `55P03`. So
a slow link or a failover is not taken for a lock.

**Test.** `lock_timeout_ends_only_a_wait_for_a_holder` in `crates/session/tests/session/budgets.rs`, and the regression
`lock_timeout_ignored`.

**Cost.** With the setting, one more round trip for a lock that is held.
