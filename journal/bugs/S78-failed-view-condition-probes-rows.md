# S78: a reader who can make a view's condition fail can probe its hidden rows

**Found by** the `planfix3` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** With a bad value in a setting that the view casts, a query fails only if its own conditions are true of a hidden row.

**Cause,** by reading. Every row is then in doubt, and the reader's conditions may reject a doubtful row. The form with no subquery is older. W188's fix added that with one.

**Test.** `access/failed_view_condition_probes_rows`, which is expected to fail.
