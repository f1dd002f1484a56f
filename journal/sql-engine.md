# The query engine

## The problem

One engine has two jobs that pull apart. The main job is a quarter of a million tiny statements a
second, with about 10 µs of CPU for each, protocol included. An auditor's day is joins and windows
over tens of millions of versions. And both carry a promise that databases do not usually make: one
statement at one position gives the same rows, in the same order, on every replica, although
replicas differ in their files, estimates, cores and half-built indexes.

## Our own executor, not DataFusion

The starting design used DataFusion for analysis, and a second, direct path for lookups. Its trials
had found that a key lookup through DataFusion took 70 to 130 µs, that a table's version clause was
silently ignored, and that a memory limit alone changed the order of a `GROUP BY`. Two paths would
also mean two evaluators that must agree with each other, and with PostgreSQL, on every overflow
and rounding.

So there is one row-at-a-time evaluator over `sqlparser`'s syntax. Those DataFusion figures are the
earlier trial's and were not measured again, and DataFusion was never run on the audit questions. A
columnar engine may well beat this one on the scans below.

`cargo run --release -p daybook-query --example lookup_speed` (100,000 rows, best of 200 short
rounds on a busy machine): the store's read alone took 1,104 ns, a prepared `SELECT *` of ten columns
1,403 ns, and of one column 1,268 ns. Parsing, binding and planning it took 10 µs.

## How to get the same order

| Option | Why not, or why |
|---|---|
| Never let estimates or indexes choose the join order | Question 7 must start from `fill`, and the same view filtered by patient must start from `rx`. And the order would change whenever the planner's rules did, which a seven-year-old receipt cannot allow. |
| Sort every join's result by all of its columns | Simple, but no join could stream, and `LIMIT 10` would pay for the whole join. |
| **Define the order on the bound tree** | Chosen. A join is nested loops over its tables as written. Any plan is allowed, but one that would give another order pays for a sort by its tables' keys. |

Only the last was built. It costs less than I feared, because most useful reorderings need no sort. A
table that gives at most one row, decided by tables written before it, can join at any point. A
parent can go before its child when the child's key starts with the parent's. When a sort is needed
the query was usually selective, which is why another order won.

The rest follows. Threads run numbered parts, and a sort breaks ties by part and arrival. Groups come
out in key order even from hash tables. Sums of floats, and other aggregates that can see order, are
fed in order instead of merged. A group of `1.0` and `1.00` shows its first row's spelling.

Errors were the surprise. `WHERE 10 / b.x > 1` fails if it is pushed down to a row that the join
would have dropped, so one replica could answer while another failed. Now such a condition is tried
early with errors counting as true, and tested for real only on finished rows. The cases that remain
are listed in `docs/sql.md`.

The test that matters wraps the store in a reader that lies about sizes, from 1 to a million at
random, and cuts ranges every few keys. Each random query must give identical output under it on one
to four cores, and the test checks that all twelve pairs of join method and kind were really used.
It found no wrong row. It did find a trap: told that the outer side had one row, the planner rescanned
a 50,000-row table for each of 50,000 rows, and the test took 400 s. An equality join is now always
hashed or looked up, whatever the estimates say.

## One wide row

Every column of a statement has its own slot in one row. Joins copy nothing, a correlated subquery
reads the outer value where it already is, and turning `EXISTS` into a join needs no renumbering. The
price is that a `WITH` query used twice is bound and run twice.

Sorts and hash tables hold packed bytes, not values. Nothing spills to disk: past the memory limit a
statement is refused. Sorting all 15 million joined rows of the benchmark is refused that way.

## The thirteen questions

`scripts/audit-questions` loads 10 million prescriptions (26 million versions) into both databases
and asks each question as of day 300 of 365. PostgreSQL 18 has history tables in order of writing,
with `_until` stored, indexes for every lookup and span, 512 MB of `work_mem`, and its best of
several numbers of workers. Every answer has agreed from the first run.

The machine was never quiet: its 32 cores had a load of 50 to 170. That hurts the two unequally.
Linux shared the CPU out by session, and each PostgreSQL process starts a session of its own, so 31
workers got 31 shares against Daybook's one. So I steered by the CPU time of the projection's process:

| Question | First, CPU ms | Last | What changed |
|---|--:|--:|---|
| 4 | 10,330 | 6,860 | Columns and stamps of the first table are decoded only for rows that survive |
| 5 | 5,460 | 3,880 | Values are overwritten in place |
| 6 | 5,060 | 3,460 | Late decoding, and a merge in place of opening a cursor in 12 runs for each row |
| 8 | 10,120 | 5,990 | `rx` and `drug` first, then `fill` merged in without a sort; skipped rows are not decoded |
| 9 | 14,820 | 10,490 | The same, and records in chunks instead of one growing buffer |
| 10 | 7,240 | 5,550 | Late decoding |
| 11 | 600 | 238 | The diff no longer looks up what an insert replaced; lookups keep their pages |
| 12 | 540 | 324 | Lookups keep their pages and file handles |
| 13 | 1,130 | 176 | The diff again, and it passes versions outside its span without the heap |

These are single runs or means of ten, and noisy: later repeats of the last column were as much as
75% higher. The changes are in
`f3e4772`; its parent is the slower engine.

What I got wrong:

- **I expected the executor to dominate parallel lookups.** A third of question 12 was the store's
  page cache: 32 threads taking the same lock and reference count for the same root page. A series
  of lookups now holds on to its pages.
- **I made the store's diff trust each version's `insert` mark.** The store's model test failed at
  once, because below SQL an insert may overwrite a key. The general diff still checks; only
  `diff_of_rows`, for tables, trusts the mark, as `history()` already does.
- **Threads started for each stage looked free**, but a tenth of question 11 was the kernel zeroing
  fresh pages, I think for each new thread's heap. They now come from a pool, under permits, so that a
  statement waiting for a slow client never makes another queue.
- **Fetching the next row's time one row early** should have hidden question 5's cache miss. It
  measured 4,800 to 4,900 ms against 3,900 to 4,300, and was taken out.

The target was a geometric mean twice as fast, and no question twice as slow. On that busy machine it
was missed. By the clock the mean went from 1.11 to 1.37 and 1.50 in two runs. Question 5 was at 0.42
and 0.43, and questions 6 and 2 each fell just under a half once. By CPU the mean was 2.2 and 2.4
against PostgreSQL with 8 and 31 workers, and 1.25 against PostgreSQL on one core, where it spends
least. A run on a quiet machine is still owed.

Questions 5 and 6 remain the weak ones. Both are one plain scan for PostgreSQL. We merge about ten
runs and expand every row from its dictionary coding, even when one column is wanted. For question
5 we also look up each version's time, which PostgreSQL has in the row. The benchmark flatters us
there: its transactions have up to 100 rows, so the times of its 260,000 entries fit in 2 MB. With an
entry for each row they would take 200 MB, and that was not measured. Next I would try decoding only
a row's leading cells in the store, and deciding a condition on `_time` for whole spans of positions,
since times never fall.

Questions 1 to 3 are mostly the round trip, and 1 and 3 come out about even. Question 2 is slower: it
finds a position from a time, and then opens the index in every run.
