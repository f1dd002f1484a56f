# W132: the console's timeline blamed a person for a field that they had not changed

**Found by** the `operator5` tester, a model.

**How it showed.** For an update from before the table had a key, a column that had been added with a default was shown as changed from NULL.

**Cause.** Such a row's earlier state is read from `history()`, which shows NULL for a column that a version did not have.

**Fix.** Each such column is read from the table, among the rows of that version's entry.

**Cost.** One more query for each such column.

**Tests.** `history/timeline_invents_change`.
