# W194: a transaction did not see the identity values that it had reserved

**Found by** the `promises` tester, a model.

**How it showed.** After its `INSERT` drew 2, `last_value` was 1, the id of another's row. Setting the column's default to its own sequence then drew one value twice, with a false `23505`.

**Cause.** A block is reserved by a transaction of its own, after the client's snapshot, and the counter was read at that snapshot.

**Fix.** Each statement's draws keep the end of their block, and `last_reserved` takes the greater of the two.

**What the first fix missed.** A counter that the transaction has made or restarted has no blocks, and is only among its own writes. The `sqlfix` tester, a model, found that (`schema/own_counter_missing_from_sequence`).
Those counts are now read from the writes before each statement that asks about the catalog, so `ROLLBACK TO` undoes them too.

**Cost.** None.

**Test.** `schema/own_draws_missing_from_sequence`.
