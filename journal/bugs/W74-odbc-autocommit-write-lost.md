# W74: with psqlODBC's `UseDeclareFetch=1`, a write in autocommit succeeded and was not saved

**Found by** the `connectors` tester, a model.

**How it showed.** While a result was open, and another session had changed one of its rows or the log was away.

**Cause.** The driver opens a block for its cursor `WITH HOLD`, commits after the next write, and ignores that commit's error.

**Fix.** In part. The first write after such a cursor checks the transaction's reads at a new commit point, and gets the error that the commit would.

**Test.** `crates/session/tests/stories/lost.txt`, and the regression `odbc_autocommit_write_lost`.

**Cost.** One round trip to the log for that write.

**Still open.** A conflict or a fault between the write's answer and the `COMMIT` is still lost on the driver: `odbc_autocommit_write_races` shows it beside a busy table.
The server cannot tell this block from one whose client will hear the answer. Committing at the write would break `ROLLBACK`, and leaving the cursor out of the transaction would lose
updates for every client of this option that has autocommit off. The manual says how to avoid it.
