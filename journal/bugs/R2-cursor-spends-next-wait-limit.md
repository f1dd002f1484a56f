# R2: an idle cursor spent the next statement's wait limit

**Found by** the `limits1` tester, a model (finding 5).

**How it showed.** A cursor read `daybook.log` during an outage. Later, its session's `INSERT` got `YD003` at once. It came with `f7c1a41`,
and was never released.

**Cause.** The query's thread charged its waits to the session, whichever statement that was on.

**Fix.** From its first full batch on, a query neither charges the session nor starts from what that has left.

**Test.** `a_query_that_has_outlasted_its_statement_shares_no_limit_with_the_next` in `crates/system/src/waits.rs`, and the regression
`cursor_spends_next_wait_limit`.

**Cost.** A long result's later waits for the log are not taken off the wait for its read's record.
