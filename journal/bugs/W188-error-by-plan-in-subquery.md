# W188: a cast in a subquery failed on one projection only

**Found by** the `suspects` tester, a model. It was known as what W19 had left.

**How it showed.** One query at one position gave a count on one projection and `22P02` on another. The cast was in a left-joined subquery's column, or in the condition of a `NOT EXISTS`.

**Cause.** Estimates chose the plan. A hash join worked the column out for every row, and a lookup only for those that it met. And the `NOT EXISTS` came before or after the table that would have dropped the row.

**Fix, in part.** A member's column that can fail is worked out above the join, as a view's already was. An outer join or an `EXISTS` whose condition can fail comes after every member that does not need it.
The first try added stages at every level, so a deep statement that had worked got `54000`. Columns are now moved only in a join that is at most 32 stages deep.

**Cost.** Such a column is worked out for each joined row, and such an `EXISTS` no longer drops rows early. Neither was measured.

**Left.** Of eleven more forms, each under 200 false estimates, five still had two outcomes: the cast under `GROUP BY`, `DISTINCT` or `UNION ALL` in a member, in a member's scalar subquery, and in the `WHERE` of an `IN`.
Nothing can be moved above those steps. Running such a member whole in every plan should settle them, but one patient's `sum(qty * price)` would then read every patient's rows.
The better way, not tried, is an error that travels as a value, through aggregates and spills, and is raised only for a finished row.

**Tests.** `queries/error_by_replica_in_subquery`, and `a_subquerys_column_or_an_outer_joins_test_fails_only_for_rows_that_the_others_keep`. `queries/index_hides_error_in_grouping` shows what is left.
The new order also makes `access/view_error_tells_hidden_row` pass.
