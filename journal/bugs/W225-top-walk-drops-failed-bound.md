# W225: a failed bound was ignored under `ORDER BY ... LIMIT`

**Found by** the `planfix3` tester, a model.

**How it showed.** `id < (a subquery that fails) ORDER BY rank LIMIT 1` gave a row, and a `DELETE` removed it. No release had this.

**Cause.** Since W188's fix a failed condition passes its row in doubt. The walk of an index kept the row without its doubt, and the scan's own path did not test the bound again.

**Fix.** No walk runs if a part of its conditions has failed. That had held only for `min` and `max`.

**Cost.** Such a query takes the plain path.

**Test.** `queries/top_walk_drops_failed_bound`.
