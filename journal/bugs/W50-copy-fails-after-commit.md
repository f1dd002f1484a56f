# W50: a script that ended in `COPY ... TO` got `42P10`, and its write had committed

**Found by** the `drivers` tester, a model.

**How it showed.** A wrong name in `FORCE_QUOTE` was refused only after the script's `UPDATE` had been saved.

**Cause.** The query inside the `COPY` ends the request, and so commits. The options were checked afterwards.

**Fix.** They are checked when the query runs, so the error is that statement's and nothing commits. Any other error after a commit becomes `40003`: see W4.

**Test.** `an_error_after_the_commit_is_that_of_the_statement_which_committed` in `crates/wire/tests/wire/endings.rs`.

**Cost.** None.
