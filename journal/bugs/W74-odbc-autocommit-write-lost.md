# W74: with psqlODBC's `UseDeclareFetch=1`, a write in autocommit succeeded and was not saved

**Found by** the `connectors` tester, a model.

**How it showed.** While a result was open, and another session had changed one of its rows or the log was away.

**Cause.** The driver opens a block for its cursor `WITH HOLD`, commits after the next write, and ignores that commit's error.

**Fix.** In part. The first write after such a cursor checks the transaction's reads at a new commit point, and gets the error that the commit would.

**Test.** `crates/session/tests/stories/lost.txt`, and the regression `odbc_autocommit_write_lost`.

**Cost.** One round trip to the log for that write.

**The rest.** A conflict or a fault between the write's answer and the `COMMIT` was still lost on the driver: `odbc_autocommit_write_races` showed it beside a busy table.
Committing at the write would break `ROLLBACK`, and leaving the cursor out of the transaction would lose updates for every client of this option that has autocommit off.
So a write is now refused with `0A000` if its block began with one of the driver's cursors, and one is open (`session/odbc.rs`, and the end of `lost.txt`).

**Its cost.** A trace of both modes against PostgreSQL showed the same messages up to the write. So a program with autocommit off is refused too, until it starts its transaction with another statement.
In autocommit, the driver answers any error by rolling back, and then ends the open result at the rows that it has fetched. A program that goes on after the refusal meets that.

**Which cursors.** The driver's cursors are known by their names. One that the application has named is known by its spelling (`W74-odbc-named-cursor-write-lost.md`).

**Its scripts.** The `answers2` tester, a model, saw that the refusal satisfied four of them before their triggers mattered. Each now also writes in a block that `SET LOCAL` begins, and checks the error there.
