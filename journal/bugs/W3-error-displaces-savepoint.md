# W3: `COMMIT` succeeded, and an earlier write was gone

**Found by** the `edges` tester, a model.

**How it showed.** psqlODBC, and JDBC with `autosave=always`, send `SAVEPOINT s` with each statement and `ROLLBACK TO s` after an
error. After a timeout, `54000`, `YD001` or `YD003`, the insert before the failed statement was missing from the commit.

**Cause.** The `SAVEPOINT`'s result was still held when the error came. A transient error forgot every held step, so
`ROLLBACK TO s` found the previous savepoint of that name.

**Fix** (`transaction/abort.rs`, `session/abort.rs`).
- A statement that fails transiently is taken back alone, with the locks that it asked for. The steps before it are confirmed and given.
- If that cannot be done within what is left of the wait limit, or a command about a savepoint fails itself, the transaction is
  doomed: it lets go of its locks, and `ROLLBACK TO` gives `40001`. Any error of class `40` dooms it too.
- The same loss came from a script that cannot be parsed, such as `SAVEPOINT s; LISTEN x`. Its leading savepoint commands now run.
  PostgreSQL does not do that for a syntax error, but Daybook refuses at parsing much that PostgreSQL refuses later, or accepts.

It also cures a lead of the `races` tester: a `READ ONLY` transaction lost its snapshot with the held steps, and got `40001`.

**Test.** `crates/wire/tests/wire/savepoints.rs`, `tests/clients/test_savepoints.py` with psqlODBC itself, and the regression `savepoint_dropped_write_lost`.

**Cost.** After `40001` inside a savepoint, the transaction can no longer be revived if the conflicting change is undone.

**Rejected.** Giving the confirmation a wait limit of its own: with the log away, one error would take twice the limit.
