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

How memory is bounded is in [statement-memory.md](statement-memory.md).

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

## A quiet machine, and cheaper scans

The target was a geometric mean twice as fast, and no question twice as slow. On that busy machine the
mean was 1.37 and 1.50, with questions 2, 5 and 6 near or under a half. **Most of that miss was the
machine.** The same engine (`950fea9`), alone on 32 cores, gave 2.39 in one run. But question 2 was at 0.53,
and questions 5 and 6 were still slower than PostgreSQL, at 0.75 and 0.90. Profiles gave four changes, all in `cfa2d48`:

| Found | Change |
|---|---|
| `AS OF TIME` added 65 µs to a lookup. Its interpolating search decompressed a pack of stamps at each probe, and the probes moved with the tip, so no cache could have held them. | A plain binary search on multiples of powers of two, whose probes are the same for every search and are cached. Only the last pack is read. |
| A quarter of question 5 was one instruction: the cache miss for an entry's time. | Conditions that want only `_time::date` read it from a table of four bytes for 128 entries, which stays in cache. A block that spans midnight falls back to the exact time. |
| Thirty runs were interleaved by a binary heap, with a mispredicted branch at each level, and two `memcmp`s a row | A tournament over each key's first 28 bytes, held as numbers and compared without branches |
| A hash join encoded every probe's key before hashing it | It hashes the values, and encodes only on a match. This gained little: the cost is the table's cache misses. |

The same commit lets a condition on `_position` or `_time` skip whole runs. None of the thirteen has one, but
"what was changed that week" does. The store's work at the same time (one dictionary for many runs, resident indexes,
filters for index prefixes) is in these figures too, and I did not separate the two. CPU ms on a busy machine, the mean
of two runs, which repeat only to within a third:

| Query | `9f6f636` | After |
|---|--:|--:|
| Question 4 | 4,635 | 3,500 |
| Question 5 | 3,790 | 2,215 |
| Question 6 | 2,795 | 1,900 |
| Question 9 | 6,215 | 4,895 |
| Not tuned for: `count(*)` of `fill` | 1,965 | 1,390 |
| Not tuned for: sums by pharmacy | 3,820 | 2,775 |
| Not tuned for: a join grouped by text | 4,725 | 3,560 |
| Question 2, in µs, with its round trip | 195 | 70 |

The later column's projection had been rebuilt from the log, which left it fewer files (24 large ones against
35), so it flatters a little. A fresh load gave 2.89 at worst in three runs, and
[a later one](figures-0.3.0/auditing.md) 2.13 to 2.89.

Tried and dropped: thirty cursors each read 32 KiB ahead, which is a whole core's cache, so I expected smaller reads to
help the hash tables. With 8 and 4 KiB, no query moved by more than two runs of the same setting differed.

What is left is flat: no function has over a tenth of a scan. Groups and joins on text wait for chains of cache misses,
which only working on several rows at a time would overlap. Questions 1 to 3 are mostly the round trip.

A parallel query's threads now run at a lower priority. With one on every core, 5,000 index lookups a second had a
slowest 1% of 0.73 ms, against 0.47 ms without it. I did not measure that before the change.

## Fine points of plans

The manual gives the rules. These are their corners, as built for 0.5.0.

`gen_random_uuid()` and `nextval` draw where they are written. An uncorrelated subquery draws once in the statement, an item of `FROM` once for each of its own rows,
and a condition once for each row that it tests.
An item of `FROM` that draws it runs once for each run of its query, however it is joined, unless it reads another item's row.

A join's key may be `IS NOT DISTINCT FROM`, or stand in each arm of an `OR`. A date's index serves a comparison with a timestamp, and an integer's one with a numeric.

`min`, `max`, and `ORDER BY` with a `LIMIT` of up to 10,000 walk a key or an index from either end. Over a join, a grouping or a window that only looks back, they try the rows at that end first. The first scan
to cross a long stretch of deleted keys reads it all. Later ones jump over it, until the projection restarts.

A query whose client pauses runs again and skips what it has sent. It compares a digest of those rows, and fails with
`XX000` if they differ. `pg_stat_activity` is read once for a statement.

Memory is counted as it is allocated, so values, sorts, hash tables, aggregates and plans all count.
A statement that holds less than 2 MiB is never refused for what others hold. One call or one growing
buffer can pass the limit before it is checked, by about four times the largest value or by the buffer's size.

Only lookups run on the threads that serve connections. Any other statement gets a thread of its own, as
does a lookup that reads a thousand versions, allocates 2 MiB, or calls a function that can be slow.

`statement_timeout` and a client's cancel request give `57014`, also while a statement is bound and inside one long call.

- A `WITH` query is planned and run at each use, with the same rows. If it is `MATERIALIZED`, or itself uses another twice,
  its later uses share one result, unless it depends on an outer query's row. Uses that no condition narrows share a `GROUP BY` of up to an eighth of the statement's memory.
- A step begins to spill only if there is room for as much as its statement may hold in memory. Otherwise the limit on memory applies.
- A join on disk also writes all of its outer rows, unless they come in order of the key, or a `LIMIT` of up to a million is right above it. So an inner side under 1/64 of the statement's memory never spills.
- A correlated subquery with no index to use copies its table once, by its equalities. A large copy is on disk.
- A long value that many rows share in memory, as after a join, takes room for each of them on disk.
- A query of several positions is planned at each execution. If its positions are parameters, it is described with today's columns until they are given.
  At an earlier position it refuses a bare name whose schema has since left the path, and a view that calls a system function other than for its role or a setting.
- A primary key that is dropped and added again is a new key, unless one transaction does both around a `TRUNCATE` that moves the table.
  Under an added key, `history()` is in key order throughout, NULL last. An earlier version's `_op` and `_until` are those of its row, except that a delete lasts until the next version that has its key.
  A span whose keys need more than a sixteenth of the statement's memory goes through that whole index.

`scripts/audit-questions DIR` asks thirteen typical audit questions of Daybook and of PostgreSQL
holding the same generated history. It checks that every answer agrees, and prints the times.
`tests/differential/run` sends random queries, writes and schema changes to both, and compares values,
text, types and error classes. It also checks some two hundred clauses, each of which must be refused
or have PostgreSQL's effect.

A statement uses at most one core for each 16 MiB that it may hold. Spill files are in the data folder, and have no names. If anything else takes the disk's last 2 GiB, the largest are deleted at once.
