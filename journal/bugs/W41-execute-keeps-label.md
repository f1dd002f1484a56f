# W41: an `EXECUTE` that could not be parsed left its reason for the next write

**Found by** the `third` tester, a model, by reading.

**How it showed.** In a test, `daybook.reason` was still set after such a script.

**Cause.** Among commands, only `COPY` counted as a try to write.

**Fix.** An `EXECUTE` counts if it names a write, or cannot be read.

**Test.** `an_execute_that_cannot_be_parsed_uses_up_the_reason` in `crates/session/tests/session/repeats.rs`.

**Cost.** None.
