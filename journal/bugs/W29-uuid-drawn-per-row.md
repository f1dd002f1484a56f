# A subquery's `gen_random_uuid()` was drawn again for each row that it was joined to

**Found by** the `sql` tester, a model (sql-8).

**How it showed.** Three prescriptions that were to share one new batch id got three. With the subquery written first, they got one.

**Cause.** A loop join runs its inner side for each outer row.

**Fix.** The binder keeps the rows of a joined item that draws values, as it does for a `WITH` query that is used twice. An item that reads
another's row, or lies within a subquery that could, is left alone: keeping it would give one value where each row should have its own.

**Test.** `crates/write/tests/scripts/draws.test`.

**Cost.** Such an item is computed whole and held in memory, so no condition of the join narrows it. Inside a subquery that can see an outer
row, the plan still decides how often a joined item draws: one such `LATERAL` gave three values on one table, and one on another.
