# A joined item that draws a UUID is computed whole, before any filter or `LIMIT` (open)

**Found by** the `second` tester, a model. The fix of W29 caused it.

**How it shows.** A large item under `LIMIT 2` times out, and a division by zero in a row that the join would discard fails the statement. 0.3.0 ran both.
Nothing wrong is stored.

**Cause.** `joined_factor` in `crates/query/src/bind/from.rs` gathers the item's rows into one array, whichever side of the join it ends up on.

**Considered, not tried.** Keeping the rows only on a join's inner side: the binder does not know the order, and the planner would need a node that keeps
rows. Filling the array as it is read: that needs a new operator too. Neither is small. Undoing W29 would store wrong values again, which is worse.

**Workaround.** Put the condition or the `LIMIT` inside the item.

**Test.** `uuid_item_runs_whole` shows it.
