# W5: an argument that could not be read used up its request id

**Found by** the `statements` tester, a model.

**How it showed.** The corrected request got `22023`. 0.3.0 left the id free.

**Cause.** The fix of W5 moved the reading of text arguments from Bind into the statement's run, whose errors are outcomes.

**Fix.** An error about a parameter is no outcome.

**Test.** `an_unreadable_argument_leaves_the_id_free` in `crates/session/tests/session/repeats.rs`.

**Cost.** None.
