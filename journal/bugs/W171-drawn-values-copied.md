# W171: a random sample was drawn twice, and calls of `gen_random_uuid()` were merged or copied

**Found by** the `shortcuts` tester, a model. The cases of `CASE`, `NULLIF`, rows, `WITH TIES` and `first_value` were found while fixing it.

**How it showed.** A `DELETE` of a sample by `ORDER BY gen_random_uuid() LIMIT 10` removed rows that its `NOT EXISTS` protected. Two calls stored one value.
A ticket was sorted by another value than it stored, and a `CASE` with a branch for every value took none.

**Cause.** A hash join ran its outer side twice unless the execution was serial, and only a query ever made it so. And the binder copied and merged expressions with no regard to whether they drew.

**Fix.** The planner says whether a join can be repeated, from its own members. A write whose target or subqueries draw runs on one thread, as a query does. So a subquery has one answer, and a second run gives each row the same value.

The binder's `copy` asserts that nothing draws. An operand that is used twice is worked out first and held. A key of a sort or a grouping, and a window's input, gets a slot of its own. Calls that draw are never merged.

Numbering each call, so that no two are equal, was weighed. But PostgreSQL does match `ORDER BY gen_random_uuid()` to an equal output. I first forgot that `NULLIF` can stand in `FROM`, outside any expression.

The first fix broke that match all the same, as the `sqlfix` tester, a model, found. It named each held value by a new slot, so `GROUP BY CASE ...` no longer equalled its output, and each group's label was drawn anew.
The name now follows from the expression alone. A sort key's aggregates and windows merge with an output's again. And an aggregate's own `ORDER BY`, which I had left, shares its argument's value.
That value was then worked out even for rows that `FILTER` left out, and could fail there, as the `namefix` tester, a model, found. The filter is now worked out first, once, and guards it.

**Cost.** Such a write uses one core, and its hash tables must fit in memory, as a query's must. A plain `SET token = gen_random_uuid()` is as before.

**Tests.** `queries/sampled_delete_passes_not_exists`, `queries/uuid_calls_merged_or_copied` and `queries/drawn_value_used_twice`, ten of whose twelve cases fail on 0.5.0.
`queries/drawn_case_mislabels_groups` and `queries/drawn_aggregate_order_draws_again` failed after the first fix, and `queries/drawn_aggregate_ignores_filter` after the second.
