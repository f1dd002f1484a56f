# S90: tries that were spent first let a reader probe a view

**Found by** the `clients4` tester, a model. It was left of [S84](S84-tries-count-hidden-rows.md), and no release had it.

**How it showed.** A query spent its tries for failed keys in one subquery. A later one, on a view, then failed just if a hidden row had a guessed value.

**Cause.** Planning a view stopped the counting, but not the raising. A sort or a join inside the view raised the doubt of a row that the view had yet to reject.

**Fix.** Once a statement has hidden rows, only a join outside all views raises a doubt early. The planner marks the steps beneath a fence.

**Test.** `access/tries_spent_first_probe_view`.
