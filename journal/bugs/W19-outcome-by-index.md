# W19: an index changed the outcome of a query of one table

**Found by** the `answers` tester and the `past` tester, both models.

**How it showed.** After `CREATE INDEX`, `ORDER BY n LIMIT 1` went from a row to `22P02`, `NOT LIKE pattern` from `22025` to rows, and
`max(dose)` from `1.000` to `1.0`.

**Causes.** A scan knew that its key's first column was fixed only if it went by that key, so one plan sorted, and tested every row.
`LIKE` counted as never failing. And a walk took any of several equal rows by the type of the index's last fixed column.

**Fix.** A scan's order comes from its conditions. `LIKE` can fail if its pattern varies or is unsound. The walk goes by the type of the aggregated column.

**Tests.** `an_index_changes_no_outcome_on_one_table` in `query/tests/query/same_rows.rs`, and the scripts `error_by_index` and `answer_changes_with_index`.

**Cost.** None known.
