# In a correlated subquery, an item of a `FULL JOIN` draws twice (open)

**Found by** reading the fix of W29.

**How it shows.** Where the join's condition tests the drawn value itself, the item's row is there twice, or not at all.

**Cause.** A full join is a left join and an anti join, each with a copy of both items. `joined_factor` in `crates/query/src/bind/from.rs` keeps an item's rows only where no outer row is in sight.

**Considered, not tried.** Keeping them there too: they are kept for the whole statement, so every outer row would get the same UUID, which is worse. It needs rows that are kept for one run of a query.

**Workaround.** Draw the value in the select list, above the join.

**Test.** `full_join_draws_twice` shows it.
