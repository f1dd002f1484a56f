# W189: work in parts read its own target through a function

**Found by** the `names` tester, a model. The `core` tester, a model, saw `daybook.position` differ from part to part.

**How it showed.** An insert with `WHERE daybook.table_is_empty('target')` saved 256 of 1,000 rows, and was done.

**Cause.** The test of what a statement reads looked at its tables, and not at its functions.

**Fix.** The plan lists its calls, and is refused with `0A000` before any part runs. A function of the schema `daybook` is refused unless it is known to read only the catalog.

My first fix needed no list: it refused a part that had used its snapshot. The `sqlfix` tester, a model, showed that a call which only a late row reached then left the work half done for good.

**Cost.** Such a function is refused even if it asks about another table.

**Tests.** `schema/parts_read_target_by_function` and `schema/parts_refused_half_way`.
