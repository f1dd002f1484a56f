# W89: two transactions committed in no serial order, if a join's key failed for a row of its small side

**Found by** the `core4` tester, a model.

**How it showed.** A transaction committed on a count, though just before its entry the query gave `22012`. No release had it.

**Cause.** A hash join tells its scan's watch which keys it can match, so that other rows cause no conflict. A row whose key failed is paired with every outer row, and was not among those keys.

**Fix.** There is no such sieve if any row's key failed. An outer row whose own key fails was noticed already, since any error in a watch counts.

**Test.** The regression `join_misses_failing_row`, which is certain.

**Cost.** Such a join conflicts with every change that passes its scan's filter.
