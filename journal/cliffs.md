# Cliffs in plans

## The problem

A review of 0.4.0 found three shapes of report that were far slower than in PostgreSQL, and a tester two more. Forty shapes were then written down
(`tests/reports/shapes.sql`), before any fix, and timed beside PostgreSQL. Four did not end in 15 s on three million fills, where it took a second or less.

## Choices

**A key in each arm of an `OR`** is added as one more condition, and the `OR` stays. Factoring it out would change which rows reach a term that can fail.

**`IS NOT DISTINCT FROM`** becomes an equality of one-item arrays, in which NULL equals NULL. It costs an allocation for each row, and no join had to learn a second kind of key.

**A cast on a key's column** gives a *loose* bound: the value is rounded to the column's type when the ranges are made, and the condition is still tested. So it also serves parameters and
a join's outer values, and a mistake in rounding can only read too much. The same goes for a bound that may fail, such as `at + interval`: if it does, there is no bound for that row.
Casting a date after the year 294276 failed, which would now depend on the plan. Such a date now compares as later than every timestamp, as in PostgreSQL.

**A `WITH` query used twice** shares only its groupings. Sharing all of its rows would turn `WHERE patient = 5` on a use into a scan, and refuse results that do not fit in memory.

**A join on disk** sorted its outer rows twice. If they already rise in the key, as a table's own key does, they now pass beside the sorted inner rows. Under a `LIMIT`, the inner rows are rewritten
in blocks of 2 KiB and looked up. A correlated subquery's table uses the same lookups. Not taken: batches of outer rows, since a stream must know its parts when it opens.

**A subquery on a helping thread** ran on that thread alone, since a thread of the pool that waits for the pool takes up other statements' work. It now starts threads of its own, if its work is long.
Giving the scan more plain runs before its table is built made things worse: 4.2 s on ten million fills, against PostgreSQL's 0.4.

**A small outer side runs twice,** the first time for its keys, so that the inner side keeps only rows that can match. Swapping the sides would lose the order of the rows.

**Sums of floats** must be added in the rows' order, and every row was sorted for that. Now threads note each row's group, and one at a time adds the notes. Groups beyond the first 16,384 are still sorted,
in the same pass, so nothing has to be guessed or run again.

**The first page of a join or a grouping** is tried with a limit on its leading column, found by a walk. A wrong guess costs at most half of the whole plan's estimate. With an eighth, a join whose inner side has no index was never tried, though scanning that side is far cheaper than keeping it. Not taken: scaling costs by the `LIMIT`, as
PostgreSQL does, which makes a lookup for every row of the table when few rows match.

**A large subquery in `FROM`, joined to a small table after it,** gets that table's keys as a list. It cannot be run once for each key, since its own rows come first in the order.
