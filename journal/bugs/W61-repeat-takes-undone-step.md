# W61: a repeat that left out an undone statement got `22023`

**Found by** the `commits` tester, a model, in the fix of W23.

**How it showed.** The first try undid an update and sent it again. A repeat with only the second was refused at its commit.

**Cause.** It was matched with the first step that fitted, the undone one.

**Fix.** A repeat with no savepoint open passes over undone steps.

**Test.** `a_repeat_may_leave_out_an_undone_statement_that_was_sent_again` in `crates/session/tests/session/repeats.rs`.

**Cost.** With a savepoint open it is still refused, and writes nothing: the two steps may have had different results, and nothing yet says which is meant.
