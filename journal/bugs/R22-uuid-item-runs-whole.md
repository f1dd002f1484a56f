# A joined item that draws a UUID was computed whole, before any filter or `LIMIT`

**Found by** the `second` tester, a model. The fix of W29 caused it.

**How it showed.** A large item under `LIMIT 2` times out, and a division by zero in a row that the join would discard fails the statement. 0.3.0 ran both.
Nothing wrong is stored.

**Cause.** `joined_factor` in `crates/query/src/bind/from.rs` gathered the item's rows into one array, whichever side of the join it ended up on.

**Fix.** The planner keeps the rows only on a join's inner side: see `W29-uuid-drawn-per-row.md`. It was thought that this needs a new operator, but a hash join
with no keys is one.

**Tests.** `uuid_item_runs_whole`, and the end of `crates/write/tests/scripts/draws.test`.

**Cost.** In a full join, or on the inner side of several rows, the item is still computed whole.
