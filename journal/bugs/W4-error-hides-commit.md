# W4: a write that committed was told that nothing was written

**Found by** the `promises` and `txn` testers, models.

**How it showed.** With stalled syncs, `UPDATE ... RETURNING` got `YD003` and had committed, so the documented retry wrote twice.
`pg_terminate_backend` during a commit gave `57P01` for a row that was saved.

**Cause.** Nothing owned the commit's fate. One flag knew of known commits only, and only the wait for the read log asked it.

**Fix.** `session/src/fate.rs` keeps *unwritten*, *in doubt* or *committed* for the statement, the request and the unsent output,
each until the client has been given that much. A statement's error, a fatal error and lost output each pass through it, and become
`40003`.

**Test.** `crates/wire/tests/wire/endings.rs` ends seven kinds of request in five ways at three steps of the commit, and compares the
answer with the log. Regressions: `doubt_called_unwritten`, `terminate_after_commit`.

**Cost.** A session that is terminated just after its commit gets `40003`, with the position, where success might have been possible.
