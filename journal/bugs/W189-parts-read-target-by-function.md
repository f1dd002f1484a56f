# W189: work in parts read its own target through a function

**Found by** the `names` tester, a model. The `core` tester, a model, saw `daybook.position` differ from part to part.

**How it showed.** An insert with `WHERE daybook.table_is_empty('target')` saved 256 of 1,000 rows, and was done.

**Cause.** The test of what a statement reads looked at its tables, and not at its functions.

**Fix.** Every such function reaches the snapshot through one view, which notes it. A part that has used that view gets `0A000`, and writes nothing. So there is no list of functions to keep.

**Cost.** Such a function is refused even if it asks about another table. One that only a later part's rows reach stops the work there.

**Tests.** `schema/parts_read_target_by_function`.
