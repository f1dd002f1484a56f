# R2: a lock_timeout that was rolled back failed the COMMIT

**Found by** the `limits1` tester, a model (finding 6).

**How it showed.** `ROLLBACK TO s; COMMIT` in one request got `55P03` from a timeout that was set after `s`. It came with `f7c1a41`, and was
never released.

**Cause.** The timeouts were stored with the wait limit, which is not renewed before a commit that a held result depends on.

**Fix.** They are stored before every statement.

**Test.** `a_lock_timeout_that_was_undone_does_not_end_the_commits_wait` in `crates/session/tests/session/budgets.rs`, and the regression
`undone_timeout_fails_commit`.

**Cost.** None known.
