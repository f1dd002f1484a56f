# A subquery's `gen_random_uuid()` was drawn again for each row that it was joined to

**Found by** the `sql` tester, a model (sql-8).

**How it showed.** Three prescriptions that were to share one new batch id got three. With the subquery written first, they got one.

**Cause.** A loop join runs its inner side for each outer row.

**Fix.** The planner lets a joined item that draws values lead the join, or else hashes it, which runs it once for each run of the join. Items written after
a lateral one that draws stay after it. A full join has two copies of each item, so there the binder keeps its rows.

**What failed.** The first fix kept every such item's rows in the binder. That missed items within a subquery (`uuid_drawn_per_row_in_subquery`), and caused R22.

**Test.** `crates/write/tests/scripts/draws.test`.

**Cost.** Such an item is held in memory unless it leads. See also `W29-full-join-draws-twice.md`.
