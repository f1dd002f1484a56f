# W67: a transaction that had written was told at Parse that a new table did not exist

**Found by** the `retries` tester, a model. The fix of W67 had caused it.

**How it showed.** It got `42P01` in place of `42703`, and `40001` at its next statement.

**Cause.** The question went to a run that any statement of a writer would first have brought up to the newest schema.

**Fix.** So does the question, if the transaction has written or the statement writes.

**Test.** `a_writer_is_given_the_error_of_the_newest_schema` in `crates/session/tests/session/schema_errors.rs`, and the regression `parse_denies_table`.

**Cost.** None.
