# W135: once the horizon passed an `ADD COLUMN`, the timeline showed a false change

**Found by** the `operator5` tester, a model.

**How it showed.** The next update of each older row showed `approved` going from NULL to true, under the clerk's name. 0.3.0 has it too.

**Cause.** The version before was taken for the row as it stood, since both are read under the horizon's definition. `history()` shows NULL for a column that a version did not have.

**Fix.** Only a version after the horizon stands for the row. Otherwise the table is read just before the update.

**Cost.** One more query for such a timeline.

**Tests.** `history/timeline_invents_change_at_horizon`.
