# W76: with psqlODBC's `UseDeclareFetch=1`, a query in autocommit misses acknowledged writes

**Found by** the `connectors` tester, a model.

**How it showed.** While an earlier result was open, a lookup gave a dose that had since been changed.

**Cause.** The driver opens a block for its cursor and leaves it open, so later queries read that block's snapshot. PostgreSQL does the same at `serializable`, but its default is `read committed`.

**Why no answer is right for both.** A trace against PostgreSQL 15 shows the same statements with autocommit on and off, up to and after the lookup. With it off, the client is promised one snapshot and no `40001`.
With it on, the client needs the new dose. So an answer is wrong for one of them, and an error breaks the promise to the first.

**Tried, and undone.** The narrowest refusal: a query beside an open result, in a block that the driver's cursor began, checked the transaction's reads as a commit would, and got `40001` only if one had changed.
That ended the stale answer. But with autocommit off, a report that looks something up for each row, as the manual allows, got `40001` after one concurrent update. In both modes the open result then failed with `25P02`.
Before, the report read its snapshot, and all 250 rows.

**Fix.** A rule in place of that check: beside the open result, any statement gets `0A000`, whether or not anything has changed. So a report fails on its first run, and not on the first concurrent write. Queries `AS OF` cannot be stale, and the driver needs those of `pg_catalog`, so both pass. The cost is that a report with autocommit off must start with another statement.

**Test.** The regression `odbc_autocommit_reads_stale` shows it.
