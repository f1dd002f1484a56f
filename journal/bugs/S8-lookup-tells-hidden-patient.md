# S8: `YD002` tells of a patient whom a view hides

**Found by** the `last3` tester, a model.

**How it showed.** In a view that picks rows through a staff table, a hidden patient gave `YD002`, and an absent one no rows. `41c00ba` has it, and 0.3.0 does not.

**Cause.** By reading: the reader's condition makes the planner run the lookup before the join.

**Fix.** None has been tried yet. **It is open.** To try: let the lookup mark its row, and raise the error above the view's outermost fence.

**Cost.** None.

**Tests.** `access/lookup_tells_hidden_patient`, which is expected to fail.
