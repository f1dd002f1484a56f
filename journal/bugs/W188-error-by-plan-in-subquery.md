# W188: a cast in a subquery failed on one projection only

**Found by** the `suspects` tester, a model. It was known as what W19 had left.

**How it showed.** One query at one position gave a count on one projection and `22P02` on another. The cast was in a left-joined subquery's column, or in the condition of a `NOT EXISTS`.

**Cause.** Estimates chose the plan. A hash join worked the column out for every row, and a lookup only for those that it met. And the `NOT EXISTS` came before or after the table that would have dropped the row.

**The first attempt, 41d2f410.** A member's column that can fail is worked out above the join, as a view's already was. An outer join or an `EXISTS` whose condition can fail comes after every member that does not need it.
The first try added stages at every level, so a deep statement that had worked got `54000`. Columns are now moved only in a join that is at most 32 stages deep.

**Why it was taken out.** The `namefix` tester, a model, found three ordinary queries that it broke, which was worse than the old bug.
A `NOT EXISTS` over a view with a cast went from 0.2 s to over 5 s. Arithmetic in an outer join's `ON` forced a cross product. And a query whose `WHERE` left out the bad rows failed in every plan, as did its old receipt.

**What it had not reached.** Of eleven more forms, each under 200 false estimates, five still had two outcomes: the cast under `GROUP BY`, `DISTINCT` or `UNION ALL` in a member, in a member's scalar subquery, and in the `WHERE` of an `IN`.
Nothing can be moved above those steps. Running such a member whole in every plan should settle them, but one patient's `sum(qty * price)` would then read every patient's rows.

**Fix.** [An error travels with its value or its row](../deferred-errors.md), and is raised only for a finished row. That page has what went wrong on the way, and the cost.

**Tests.** `queries/error_by_replica_in_subquery` and `index_hides_error_in_grouping`, and the generated queries of `query/tests/query/failures.rs`.
`queries/computed_column_makes_exists_quadratic`, `risky_join_forces_cross_product` and `guard_now_follows_outer_join` hold what the first attempt broke.

**The limit on tries.** `queries/spent_tries_decide_outcome` showed it with 3,000 rows on each side. 0.6.0 left it open, since each of three fixes has a fault:

| Way | Fault |
|---|---|
| No limit | A column of bad keys takes the square of the tables' size to report, as [R125](R125-bad-cast-under-policy-runs-on.md) did |
| One doubtful row for each failed key | A later condition on the other side rejects the pairs only in a plan that starts from that side |
| `54000` at the limit | The plan still decides, and the usual case, a wrong cast, loses its error |

0.7.0 takes the third. A refusal is no answer, and plans already decide those for memory and time. The value's error is its detail, so a wrong cast is still named.
`54000` also does not wait as a value's error does, so no later condition or policy can drop it. The detail first had the value too. But `readers()` takes a `54000` to have shown no row, so that was a read with no trace. Without the value, it needs no care beneath a view either.
One seed of `failures.rs` turned out to reach the limit, under false estimates. It had passed only because that query fails in every plan.
