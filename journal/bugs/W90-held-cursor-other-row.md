# W90: a held cursor reported a commit that had changed its rows

**Found by** the `third3` tester, a model.

**How it showed.** A transaction updated one row, declared a cursor over another, and updated that too. The cursor gave the old row at the position of the new.

**Cause.** Nothing looked at writes after `DECLARE`.

**Fix.** After any later try to write, the cursor keeps its snapshot's position, as in `41c00ba`.

**Tests.** The script `held_cursor_other_row`.

**Left.** If such a cursor does show an earlier write, the snapshot's position is not true of it either. That holds also where the later write is of another table, and the commit's would have been true.
