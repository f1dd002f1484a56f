# Errors that wait for a finished row

Plans read different rows, so an error that is raised where it happens depends on the plan. W19 and [W188](bugs/W188-error-by-plan-in-subquery.md) patched that case by case, by holding the planner back.
Now the planner is free, and an error has a meaning that no plan can change.

## The rules

| Step | With a failure |
|---|---|
| A computed column, an aggregate, a window call | Its value is `Value::Failed`. Reading that gives the error again |
| A condition | If no other rejects the row, the row goes on with the error as its *doubt*. A comparison with NULL rejects |
| A key of a join or a path | It is a condition that fails for every row of the other side. A scan takes another path |
| A left join | A doubtful match is given, and so is a doubtful row of NULLs if no match is sure. With a failed key, one row stands for them all |
| `EXISTS`, `IN` | The first match in the subquery's order settles it, or leaves it in doubt |
| A sort | A failed key goes first, and puts its row in doubt |
| A group, a partition | It is in doubt, with unknown results, if a doubtful row or one with a failed key might belong to it |
| `LIMIT`, a generator, a recursion, a grand total | No condition moves below these. They stop at the error, and give one doubtful row of unknown values |
| A result, a write's rows, a subquery in an expression | The first doubt is raised |

Only errors that values can give wait. A cancel, a failed read and the like are raised at once.

## What it replaced

A join tested each risky condition twice, the second time after its sort. Lists of keys, spans, partial indexes and hashed rescans each had a rule against conditions that can fail. Those rules are gone, or only order the tests.
`Expr::Tentative` stays for thinning the rows below a grouping. `bind/fence.rs` still moves a view's columns, since stored lineages depend on that shape.

## Ways not taken

- Running a failed statement again under a fixed plan. A plan that succeeded must agree with that one too, which needs these same rules.
- Letting any sure match settle an `EXISTS`. It needs no order, but `x IN (a EXCEPT b)` would then be true where a row of `b` had failed.
- Raising at a sort or a group that no condition can reach. Whether a sort is skipped then decides the outcome.

## What went wrong on the way

`query/tests/query/failures.rs` found all but the first two of these. It runs generated queries with and without indexes, under false estimates and from disk.
If one gives rows, they must stay the same with NULL, 0, 2 or 7 in place of the failed value.

- A failed key that was pushed into a grouped subquery made its sums unknown, so a condition on a sum no longer dropped the group. The subquery is run whole for that row.
- Threads met a group's errors in any order, so its message varied. A group now keeps the least by code and text.
- An `IN` inside an `IN` became a join only if the outer one was small enough for a list.
- A hashed rescan raised the error of its own key.
- `DISTINCT ON` made a doubtful row's keys unknown, so that a second sort moved it.
- A condition with a failing uncorrelated subquery passed for one that cannot fail, and went below a grouping.
- One false estimate used up the limit on tries, below. An estimate now counts for at most 250,000.

Before that limit had its present form, 24,000 seeds gave no second outcome: 8,382 queries failed, and 4,875 had rows.
Of 3,573 such queries on 0.5.0, 509 had failed and now answer, and no rows changed. Three had answered and now fail. Each has `min` and `max` under a condition with a failing subquery, which a walk along a key can miss and a scan cannot.

## Cost

- A query that fails may do so later, since a sort or a group reads all its input first.
- A failed key is tried with every row. With 100,000 such keys, four of sixteen forms passed an 8 s timeout where they had failed in about 0.1 s or less.
  So after 20 million tries the statement is refused with `54000`, and a plan can decide that. The slowest form then took 6 s, in a debug build on a busy machine. `queries/failed_keys_fail_soon` holds this.
- Each stored row has one more byte. An `EXISTS` over a join that can fail keeps that join's order, which may take a sort. Neither was measured in a release build.

## Left

- Of several rows that fail, the plan may decide whose error is given.
