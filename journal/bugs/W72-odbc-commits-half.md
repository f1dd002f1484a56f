# W72: with psqlODBC, a transaction committed without its earlier writes

**Found by** the `connectors` tester, a model.

**How it showed.** A query got `YD003` and was sent again. Only the writes after it were saved.

**Cause.** The result of the `SAVEPOINT` before the query waited for that query's record, so the error took its place. The driver then rolled everything back unasked, while the error spoke of one statement.

**Fix.** Results of commands about savepoints wait for no record. An error that does cost a savepoint is sent as `40001`, or `40000` if a retry cannot help, once anything has been answered.

**Test.** `a_strict_read_that_cannot_be_recorded_fails_and_keeps_its_connection` in `crates/wire/tests/wire/read_log.rs`, `crates/session/tests/stories/lost.txt`, and the regression `odbc_commits_half`.

**Cost.** In that case even a transaction that only reads gets `40001`. Its `ROLLBACK TO` already did.
The limit on open savepoints now comes as `40000` too, with the limit in its detail, and `tests/clients/test_limits.py` expects that.
