# W68: a try was told that a key exists, and then that it does not

**Found by** the `promises2` tester, a model. The fix of W4 had caused it.

**How it showed.** A try got an earlier try's `23505`, though the row had been deleted since, and then counted no such row.

**Cause.** The stored error took the place of one statement's result, while the others read today's state.

**What failed.** A fix gave `40001` to any statement after such an error, and took the refusal back. A handler's query on its way to a rollback then freed a request
that had failed (`W70-failed-request-commits-after-lookup.md`). Without taking it back, a try that goes on would never end. So those statements must be answered.

**Fix.** A refusal has the position of its run. When today's state no longer gives the error, the try runs on that snapshot, as the first try would have if it had stayed open
(`transaction/following.rs`). Each later run tries today's state first. The commit must pass there, or gets `40001` and frees the request.

**Test.** `crates/session/tests/session/tries.rs` (its fourth invariant), the story `state` in `refusals.txt`, and the regression `try_sees_no_one_state`.

**Cost.** Such a try reads a state that is older than itself, though not older than its request, also under `FOR UPDATE`. Each run of it may take two passes.

**What is left.** The snapshot is not used once the schema has changed, since a write there would be bound and allowed by the old catalog. Nor is it past the horizon or the try's token, or for a refusal that an earlier release stored.
The try then gets the error alone, as before, and cannot commit on it. If an earlier answer leads its program to statements of another shape, its commit gets `22023`. `try_after_migration_sees_no_one_state` shows the first, and is open.
Storing whole answers would mend what comes before the error, but not the queries after it.

**Tried, and undone.** The old snapshot was also used after a change of schema that left all of its relations as they were. That passed `try_after_migration_sees_no_one_state` and `retry_refused_after_migration`.
But a retry that went on to write to the new table got `42P01` for it, on each of three tries, where it had got one `40001` and then committed. Once it has been told that the key's row exists, no state has both that row and the table.
An `ALTER` of any table still gave the contradiction. A request that can never be saved is worse than an answer on which no try can commit.
