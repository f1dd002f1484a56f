# H5: one request kept the thread that serves every client

## Found by

The `stress` tester, a model (stress-5). The `statements` tester showed the check again.

## How it showed

Another client's lookup waited over 3 s behind any of these: a script of 20,000 reads, a one-row insert under a check with a pattern, `@>` on large documents, a JSONB argument of 10 KB full of `1e131071`, or `trim(a.trim(a.` 50 deep.

## Cause

Each was taken for brief work. A script or a pipeline never yielded. Checks and JSONB's containment were not among the slow expressions. Arguments were read outside any budget. And the parser read the brackets of `a.trim(` twice, at every level.

## Fix

- Each statement of a script, and each message, counts toward the task's turn.
- A write under a slow check, and JSONB's operators that pair members, run on a thread of their own.
- Arguments are read under the brief account, at Bind and in the run, and again on a thread if they pass it.
- A word between a dot and a bracket is no keyword, so it is parsed once.

## Tests

`crates/session/tests/long_work.rs`, and `no_keyword_makes_the_parser_backtrack_at_every_level` in `crates/query/tests/query/nesting.rs`. The yield has only the timed script `limits/one_client_freezes_projection`.

## Cost

Inserts and updates of a table whose check has a pattern, and lookups that use `@>`, `<@`, `?|` or `?&` on JSONB, now cost a handover to another thread. Such a write no longer runs ahead of its snapshot's confirmation. This was not measured.

## Other ways, and what is left

The slow functions are still a list, and a function that is missing from it has only the limit on memory's turnover. Once on its own thread, `@>` does not look for a cancel. Every keyword, nested 15 deep in 18 forms, showed no other doubling in the parser.
