# One accepted row stopped the change feed for good

**Found by** the `sql` tester and the `stress` tester, both models (sql-6, stress-6).

**How it showed.** After a JSONB document of 10 MB, or an array holding a document 200 deep, `daybook.changes()` gave `54000` at that entry each time.

**Cause.** The feed called the SQL function `to_jsonb`, which limits its result, and by a stricter measure than the parser's.

**Fix.** The feed uses `Json::of_stored`, which has no limit. Functions now measure a document as the parser does.

**Tests.** `crates/write/tests/scripts/large-values.test`, and `oversize_values_*` in `crates/cli/tests/cluster/mended.rs`.

**Cost.** None. A row's document must still fit the statement's memory.
