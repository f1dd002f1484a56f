# H11: an update of a few rows starved if it found them by a subquery or a join

**Found by** the `races` tester, a model.

**How it showed.** `UPDATE rx ... WHERE f(lot) = (SELECT lot FROM recall)`, and the same with `FROM recall`, got `YD003` beside writes to other rows.

**Cause.** A scan's watch dropped every condition that needed more than the row, so every row counted as matching.

**Fix.** The watch keeps the answers of uncorrelated subqueries, the outer values of a nested loop, and the keys of a hash join's small side. Those come from reads that are checked themselves. A cursor that serves several outer rows, as in a merge join, gets none of them.

**What remains.** Each is kept up to 256 KiB. Correlated subqueries, joins after the first, and a scan that is itself hashed still count every row as matching.

**Test.** `a_scan_that_is_filtered_by_another_table_runs_again_only_if_it_could_differ` in `crates/session/tests/session/long_work.rs`, and the regression `scan_with_subquery_starves`.

**Cost.** An open transaction keeps those values.
