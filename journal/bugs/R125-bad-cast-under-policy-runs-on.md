# R125: under a policy, a join on a bad cast ran until its timeout

**Found by** the `clients4` tester, a model. The fix of [S84](S84-tries-count-hidden-rows.md) caused it, and no release had it.

**How it showed.** Two tables of 50,000 rows, joined by a cast that fails, gave `57014` or `54000` in place of `22P02`.

**Cause.** No try counted once a statement had hidden rows.

**Fix.** The finished rows of a join count wherever no view can still hide them. A policy has left its rows out by then.

**Left.** Such a join inside a view, below its grouping or sort, has only the time limit.

**Test.** `queries/bad_cast_under_policy_runs_on`.
