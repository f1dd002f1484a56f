# W90: a held cursor showed its transaction's write, and reported a position before it

**Found by** the `clients4` tester, a model.

**How it showed.** After `UPDATE`, `DECLARE ... WITH HOLD` and `COMMIT`, a `FETCH` gave the new value and set `daybook.position` back to where the old one was.

**Cause.** The rows kept the position of the transaction's snapshot.

**Fix.** The commit gives its position to each cursor of the present that was declared after a write. That was too many: see `W90-held-cursor-skips-change.md`.

**Test.** The end of `crates/session/tests/stories/positions.txt`, and the regression `held_cursor_false_position`.

**Cost.** None.

**What is left.** A cursor that was declared between two writes shows a state that no position has. The commit's covers what it shows.
