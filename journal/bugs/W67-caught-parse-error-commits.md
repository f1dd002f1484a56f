# W67: a transaction committed on an error that was false at its position

**Found by** the `promises2` tester, a model.

**How it showed.** A transaction caught `42P01` for a query with a parameter. Another made the table. The first then wrote that there was none, and committed.

**Cause.** An error at Parse came from today's schema and was no step, so no later run checked it. The same held for Describe, `PREPARE`, the start of a `COPY`, and `LOCK ... ACCESS SHARE`.

**Fix.** In a block, such an error is asked of the run's own catalog, and kept with its place (`session/src/transaction/schema_errors.rs`). Every later run asks again there, and
gets `40001` if the answer differs. It is not made a step, as was proposed: a step's error is a request's outcome, and this one must leave its id free.

**Test.** `crates/session/tests/session/schema_errors.rs`, and the regression `caught_parse_error_commits`.

**Cost.** A transaction that has caught such an error does not join a busy row's queue.
