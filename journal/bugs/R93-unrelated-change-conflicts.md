# R93: a write gets `40001` after a change of schema that does not concern it

**Found by** the simulator, once every `40001` needed a changed result.

**How it shows.** `BEGIN; UPDATE a SET n = 2 WHERE id = 1` is answered. Another client drops and adds a column `y`. The `COMMIT` gets `40001`. Nothing is written, and a retry works.

**Cause.** A later run had to find the same column under every name of each table that it used.

**Fix.** Only the columns that it reads, sets or gives values for are compared, now with their types.

| Three more forms | Cause | Fix |
|---|---|---|
| `ON CONFLICT`, after any column was replaced | The plan did not list the columns that `DO UPDATE` sets | It does. Those that the clause reads count beside a query of the past too |
| `COPY TO`, after a rename (seed 3212277410330688) | Results were compared with their columns' names | A copy's result has only the names that its header or `FORCE_QUOTE` uses |
| `DROP INDEX`, after a large `TRUNCATE` (seed 2064492688540351) | An index was known by its space, which moves | It is known by its table and name, with its space or its definition. The definition alone broke `schema/drop_partial_index_beside_rename`, as the `queryfix4` tester, a model, found |

**The simulator** excused any write's `40001` after any change of schema. Deleting that line failed 50 of 400 seeds, since its model does not know what a write's names stood for. Most writes now need their own table to have been redefined.

**Tests.** The scenarios `unrelated-change-conflicts`, `copy-outlasts-rename` and `drop-index-outlasts-truncate`, and `session/tests/session/reruns.rs`.
