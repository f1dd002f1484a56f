# W67: a `READ ONLY` transaction got `40001` for a write that failed at Parse

**Found by** the `core4` tester, a model. No release has it.

**How it showed.** After another session's write and change of the schema, an `INSERT` into a missing table got `40001`, and so did `ROLLBACK TO`.

**Cause.** An error at Parse moved the transaction to the newest schema for any write, even one that could never run.

**Fix.** It moves only if the session may write.

**Test.** The regression `read_only_parse_gets_40001`, which needs no timing.

**Cost.** None.
