# W24: a projection that was behind said that a table did not exist

**Found by** the `edges` tester, a model.

**How it showed.** With asyncpg, `AT LEAST POSITION $1` got `42P01` through a projection that could not reach the log.

**Cause.** Prepare waited for today's schema, dropped that wait's error, and kept the stale one.

**Fix.** A statement that is to be described gets the wait's error. Any other still goes on to the position that it names.

**Test.** `a_projection_that_is_behind_does_not_deny_a_table` in `crates/session/tests/session/snapshots.rs`, and the regression `token_read_denies_table`.

**Cost.** None.
