# W218: an argument of `EXECUTE` was computed apart from its statement

**Found by** the `core2` tester, a model.

| How it showed | In 0.5.0 | Test, in `statements` |
|---|---|---|
| `now()` was the wall clock, so one position had several answers | As an argument | `execute_argument_changes_now` |
| A prepared lookup of the catalog moved a follower's position, and it skipped changes | No | `execute_catalog_lookup_counts` |
| Text for a `regclass` got `0A000`, even in the repeat of a commit | In both tries | `execute_regclass_repeat_refused` |
| Other spacing around `now()` spoilt a repeat | Yes | `execute_clock_spacing_no_repeat` |

**Cause.** An argument was computed before its statement: from the session's clock, or since W183 by a `SELECT` that counted as the client's. That caused [R99](R99-lone-execute-gets-40001.md) too.

**Fix.** One that depends on the database or the clock stays an expression. Each run computes it, with that run's snapshot, names and clock, and a request knows it by its outline.

The earlier way remains in four cases, and its `SELECT` now moves no position and is not needed in a repeat:

- The argument gives the statement's position.
- It calls `daybook.receipt()`, or the statement is a command.
- The request's record has no step in the new form, as one of 0.5.0 has not.
- The request comes before cluster version 7, so that 0.5.0 may get its repeat.

**Not taken.** Writing the argument into the text changes columns' names, and draws once for each use.

**Cost.** Such a statement runs on a thread of its own, also for a plain `now()`. That was not timed. If it is answered from its record, or refused before it runs, the read log has NULL for that argument.
