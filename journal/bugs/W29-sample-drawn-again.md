# W29: a sample was drawn again under `IN` and `EXISTS`, and as a join's first item

**Found by** the `last2` tester, a model, for `IN`. The other forms came from reading the planner for the same mistake.

**How it showed.** `UPDATE ... WHERE customer IN (SELECT ... WHERE gen_random_uuid() ...)` marked some of a customer's orders, if the table was large.

**Causes.** Each let a condition that draws move to where it met other rows.

- The planner lifted it into a semi or anti join's condition, and ran that member for each outer row.
- The binder added the later items of a `JOIN` to the first item's own join, beneath its filter.
- A correlated subquery that draws did not count as drawing, so a sorted join tested it twice, and a join that had one was taken apart.
- The left side of an `IN` was evaluated for each candidate, and a `FULL JOIN`'s condition once in each half.

**Fix.** `Expr::is_volatile` sees into correlated subqueries. A join that draws by row is never taken apart or extended, whatever its kind.
An uncorrelated `IN` that draws is always listed. A member that draws for each row so far keeps its written place. A full join whose condition draws keeps its pairs.

**Tests.** `crates/write/tests/scripts/draws.test` has sixteen forms, and the script `in_sample_redrawn`.

**Cost.** The sample of such an `IN`, and the pairs of such a full join, are held in memory.
