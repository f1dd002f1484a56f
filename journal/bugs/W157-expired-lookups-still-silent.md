# W157: three kinds of question about an expired version got other rows (partly open)

**Found by** the `views6` tester, a model.

**How it showed.** No row, NULL or false, in place of `YD002`.

**Cause and fix.**

- Two joins to one wholly expired record. A probe left out one history and kept the other, which has no row either.
  More probes now leave out each set of the checked histories, for the rows that ask all of that set for expired versions (`without_others` in `plan/probe.rs`).
  To leave them out for every row would refuse a row whose other, retained position has no match, and whose empty answer is true.
- A test in a window function's argument or `FILTER`. It is worked out in a step beneath the windows, and the guards and spans saw only its slot.
  Both now read that step (`bind/guards.rs`, `bind/summaries.rs`), and the step has probes as a group does.
- An `IN` in the select list. Only conditions were guarded. The statement's own columns now are too, for the rows of the result alone (`guard_output`).

**What failed.** `guard_output` was also applied to every `Node::Compute`, to cover the columns of subqueries, views and `DISTINCT`. That was undone:

- Such a column is worked out before an outer sort, limit or join drops its row. `SELECT k FROM (SELECT at, at IN (...) AS k FROM incident) s ORDER BY at DESC LIMIT 1`
  and a join of `s` that keeps only a recent row both got `YD002` in place of their true answers.
- A view's column `at IN (...) AND false` was refused for just the rows with an old `at`, which the reader could not read.
- It still missed a scalar subquery's column and the arms of a `UNION ALL`.

A fix needs the check to travel with the value, and to fail only where the value is used.

**Tests.** The scripts `expired_lookups_still_silent` and `expired_lookups_spare_others`. The second also compares a hidden row with an absent one.

**Cost.** With a horizon, a join of two to four checked histories runs up to eight probes for each check. A window's test against a cut span of constants is refused even if its column is unused, as an aggregate's is.
A window in a view is above the view's fence. So it is refused for the shown rows that the reader picks, which tells that their value is old even if the view leaves out that column. A column's scalar lookup does the same.

**Open.** The script `expired_inner_column_silent` is expected to fail. It shows an `IN` in the select list of a subquery, a view, a `UNION` or a `DISTINCT`,
and a wholly expired record under a view's window, whose probe would have to cross the fence.
By the code, a bare `IN (SELECT ...)` in a window function is unchecked too, as is a wholly expired record in a join of more than four histories.
