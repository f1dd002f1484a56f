# In a correlated subquery, an item of a `FULL JOIN` drew twice

**Found by** reading the fix of W29.

**How it showed.** Where the join's condition tested the drawn value itself, the item's row was there twice, or not at all.

**Cause.** A full join is a left join and an anti join, each with a copy of both sides. The binder kept an item's rows for the whole statement, and so only where no outer row was in sight.

**Fix.** The full join itself keeps the rows of a side that draws, once for each of its runs. The binder's keeping of single items is gone.

**Tests.** `full_join_draws_twice`, and the end of `crates/write/tests/scripts/draws.test`.

**Cost.** That whole side is held in memory, and not only the item that draws.
