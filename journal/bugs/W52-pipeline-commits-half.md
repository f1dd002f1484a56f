# W52: a pipelined block failed, and half of it was saved

**Found by** the `drivers` tester, a model.

**How it showed.** `SELECT 1; BEGIN; take; Sync; add; Sync; COMMIT` got `YD003` at `SELECT 1`. The second update then committed alone.

**Cause.** The commit's error took the first held result's place, and the session went back to that statement's state, outside the block. The later messages were read again there.

**Fix.** Unless the error is that statement's own, the session stays failed if it was in a block when the error came, or was just ending one. An error that is the
statement's own skips the `BEGIN`, as in PostgreSQL.

**Test.** `no_statement_of_a_failed_block_runs_on_its_own` in `crates/wire/tests/wire/endings.rs`.

**Cost.** None.

**Went wrong first.** The fix of W4 cured the reported case, but remembered the block only for `COMMIT`. If the held results could not be confirmed for a
`ROLLBACK`, the block's later statements ran on their own. That was worse than 0.3.0, and the test's last case shows it.
