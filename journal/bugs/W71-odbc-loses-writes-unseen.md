# W71: with psqlODBC, a transaction was lost though no call failed

**Found by** the `connectors` tester, a model.

**How it showed.** After a schema change, or with the log away, `commit()` succeeded and nothing was saved.

**Cause.** The driver sends `SAVEPOINT; DEALLOCATE; RELEASE` unasked and ignores the answer. `SAVEPOINT` caught up with the schema like any statement, and got the `40001`. `COMMIT` then answered with the tag `ROLLBACK`.

**Fix.** A command about a savepoint reads nothing, so it no longer catches up. If one fails all the same, every later statement gets that error. `COMMIT` of a lost transaction always fails.

**Test.** `crates/session/tests/stories/lost.txt`, and the regression `odbc_loses_writes_unseen`. A test in `crates/wire/tests/wire/savepoints.rs` asserted the tag, and now asserts the error.

**Cost.** `COMMIT` after `40001` is an error, where PostgreSQL answers `ROLLBACK`. It still ends the block.
The script `caught_parse_error_commits` left its failed transaction for psycopg to commit, and now rolls it back.
