# W76: with psqlODBC's `UseDeclareFetch=1`, a query in autocommit misses acknowledged writes

**Found by** the `connectors` tester, a model. **It is open.**

**How it showed.** While an earlier result was open, a lookup gave a dose that had since been changed.

**Cause.** The driver opens a block for its cursor and leaves it open, so later queries read that block's snapshot. PostgreSQL does the same at `serializable`, but its default is `read committed`.

**Why it is not fixed.** The server gets the same messages from a client with autocommit off, which is promised one snapshot and no `40001`. A new snapshot for each query would break the first, and a refusal the second.
The manual says how to avoid it.

**Test.** The regression `odbc_autocommit_reads_stale` shows it.
