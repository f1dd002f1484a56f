# W70: a failed request committed when repeated, if a query came between its error and its rollback

**Found by** the `retries2` tester, a model. The fix of W68 had caused it.

**How it showed.** A handler looked something up after `23505`, and rolled back. Once the cause had gone, the repeat got `40001` for that query, and the next try committed.

**Cause.** Any statement after an error that was no longer true counted as going on from it, and took the refusal back.

**Fix.** Those statements run, as in 0.4.0. The try's commit gets `40001`.

Passing over queries of `pg_catalog` alone, as was proposed, would leave a lookup in a table.

**Test.** The story `on` in `crates/session/tests/stories/refusals.txt`, and the regression `failed_request_commits_after_lookup`.

**Cost.** W68 is open again (`W68-try-sees-no-one-state.md`).
