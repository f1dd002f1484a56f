# R93: a write gets `40001` after a change of schema that does not concern it

**Found by** the simulator, once every `40001` needed a changed result.

**How it shows.** `BEGIN; UPDATE a SET n = 2 WHERE id = 1` is answered. Another client drops and adds a column `y`. The `COMMIT` gets `40001`. Nothing is written, and a retry works.

**Cause.** A later run had to find the same column under every name of each table that it used.

**Fix.** Only the columns that it reads, sets or gives values for are compared, now with their types.

**What is left.** With `ON CONFLICT`, every column of the target still counts, since the plan does not list those that the clause names.

**The simulator** excused any write's `40001` after any change of schema. Deleting that line failed 50 of 400 seeds, since its model does not know what a write's names stood for. Most writes now need their own table to have been redefined.

**Tests.** The scenario `unrelated-change-conflicts`, and `a_replaced_or_widened_column_stops_only_a_write_that_uses_it`.
