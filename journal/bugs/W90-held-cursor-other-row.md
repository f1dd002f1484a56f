# W90: a held cursor reported a commit that had changed its rows

**Found by** the `third3` tester, a model.

**How it showed.** A transaction updated one row, declared a cursor over another, and updated that too. The cursor gave the old row at the position of the new.

**Cause.** Nothing looked at writes after `DECLARE`.

**Fix.** After any later try to write, the cursor keeps its snapshot's position, as in `41c00ba`.

**Tests.** The script `held_cursor_other_row`.

**A later write of another table.** A cursor that showed an earlier write then reported a position before both, though the commit's was true (`held_cursor_between_writes`, and the end of `positions.txt`).
Now only a later write that may reach what the cursor reads keeps the snapshot's: one to its tables, any if they have a foreign key that cascades, and any change of schema.

**Between two writes.** If such a cursor does show an earlier write, the snapshot's position is not true of it either (`held_cursor_between_writes_of_its_table`). Where the later write changes its rows, no position is.
The commit's would make a follower skip that write, and a refusal would stop a transaction that is right in all else.

**Tried, and undone.** After the commit, a `FETCH` from such a cursor got `0A000`. That ends the false position, but it refused `held_cursor_other_row`, whose position is true: writes are known by table, not by the rows that the cursor read.
It also stopped psqlODBC with `UseDeclareFetch=1`, used as the manual says: `SET LOCAL`, an insert, a query of that table, another insert, a commit, and the rest of the rows. Those rows are right, and that program never asks for a position.
Tracking rows would spare the first, but not the second.

**Fix.** The rows flow, and the position is `none`, which fails as a token. An empty value would have passed for no token. A cursor that shows an own write beside `history()` or the feed is the same case, and had also reported its snapshot's.

**Hidden columns.** A row's `_position`, `_time`, `_actor`, `_reason` and `_person` are NULL until its commit, so the commit itself changes what such a cursor read, and its position was false (`held_cursor_shows_null_position`).
The binder now notes each table of which one is named, in any clause or view, since a condition on it chooses other rows too. If the transaction had changed that table, the position is `none`. Filling the values in afterwards would not mend a condition or a sum.
