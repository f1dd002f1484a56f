# W88: a write that was read through a driver's cursor gave its rows, and was not saved

**Found by** the `clients4` tester, a model.

**How it showed.** Outside `BEGIN`, pg-cursor and postgres.js read the rows of an `INSERT ... RETURNING` and closed the cursor. Another session had changed a source row. There was no error, and nothing was saved.

**Cause.** The rows left at Flush, and the commit came at Sync. By then the driver had marked the cursor done, and dropped the `40001`.

**Fix.** Such a write commits at its Execute, and its portal lasts until Sync. It is known by its messages alone: no block, no earlier statement in the transaction, one portal, a row limit or a portal's name, and then Flush.
A client could send more before Sync and expect one transaction, so any error until then is `40003`, and `BEGIN` and `ROLLBACK` are refused.

**Test.** The last three in `crates/wire/tests/wire/portals.rs`, and the regression `cursor_write_lost`. The finder's script needed the two drivers, so this one sends their messages. The finder's was run too.

**Cost.** Statements after such a write and before Sync are a second transaction. libpq's pipelines have no row limit and no named portal, and JDBC and asyncpg send no Flush there.

**Other ways.** Refusing to suspend the portal would have broken every such loop, and missed a write with fewer rows than the limit, whose error pg-cursor drops too.
