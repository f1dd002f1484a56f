# W90: a held cursor reported its commit's position where its rows were not true

**Found by** the `answers2` tester, a model. The fix in `W90-held-cursor-false-position.md` caused it, and no release has it.

**How it showed.** A follower wrote a row and declared a cursor over the feed in one transaction. Going on from the reported position, it never got that change.

**Cause.** Any earlier try to write moved the cursor's position, whatever its query read.

**Fix.** It moves only if the query reads a relation whose rows or definition the transaction had changed, and reads no history, feed or log (`Work::shows_own`).

**Test.** The end of `crates/session/tests/stories/positions.txt`, and the regression `held_cursor_skips_change`.

**Cost.** None.

A cursor that shows both an own write and history has no position: see `W90-held-cursor-other-row.md`.
