# Moving in: frameworks, dumps and sessions

A stock Django project did not migrate on 0.2.0, and a dump did not load. Each tool was run unchanged, and followed from one
error to the next. The options below were weighed on paper unless a figure is given.

## Deferred foreign keys

Django declares every foreign key `DEFERRABLE INITIALLY DEFERRED`, and `loaddata` relies on it.

| Option | Verdict |
|---|---|
| Accept the words and test at once | Ignores a clause, and breaks fixtures that list a child first |
| Queue every row's test for the commit, as PostgreSQL's triggers do | Every Django write pays, and the queue must follow savepoints and repeated runs |
| Test at once as before, and note only the keys that fail | Chosen |

At the commit each noted key must exist or have no children. That is a statement about the final state, so a savepoint need not
trim the notes, and a transaction that broke nothing does no more work. The test reads keys like any statement, so the leader
certifies it. Runs in a chain cannot leave their thread for it, and drop out of the chain instead.

The first design made the test a last, hidden statement of the transaction. A request's record keeps only statements that have a
fingerprint, so a retry would have been told that a failed commit had succeeded. The record now ends with the commit's error.

Notes were first filed under the parent key's space. `TRUNCATE` now gives a table a new space, so they are filed under the two
tables and the child's cells, which nothing changes.

## Sequences

A free-standing `nextval()` would give a query an effect and an answer that differs each time. Dumps and frameworks need less: a
sequence that becomes one column's default. So a sequence is only a name and a start until a column takes it, and is then that
column's identity. `setval` takes a new counter, which is a schema change. That is what ends the blocks of values that other
projections hold, and it is why `setval` rolls back here and not in PostgreSQL.

`gen_random_uuid()` is a hash of a session's secret, the statement's number and a count. Fresh randomness would turn every repeated
run of `INSERT ... RETURNING id` into `40001`.

## Dumps

pg_dump writes tables, then rows, then keys. Followed in that order, a unique key on a large table must be built within one entry,
since a request id cannot speak for work after the commit. `import` moves keys and indexes before the rows, and the primary key into
`CREATE TABLE`. The size of a part then depends on the indexes, so a refused part is halved. Parts are therefore named by a hash of
what precedes them and not by number, and a second run can cut the rest differently.

## Column types

Cells could already hold any value in PostgreSQL's binary form. Keys cannot give back a float's sign of zero or an interval's
fields, so those types are columns but not keys. One trap: "this cast keeps every value" is true of `int[]` to `bigint[]`, and was
being read as "the bytes are the same".

## What was left

pg_dump 15 sends about 70 queries before it copies a row. They name some 20 catalogs that Daybook lacks, and use `WITH RECURSIVE`.
Its output would also need every stored view and foreign key written again with schemas. It is refused at its first setting.
postgres_fdw needed only `search_path = pg_catalog`, and copies tables out.

`pg_stat_activity` shows one projection. A view of all twelve would make an operator's query wait for the sick machine that they are
looking for.

## Wrong guesses

- That Sequelize's `sync({alter: true})` failed on our parser. For a column that is unique and has a comment, it sends
  `ALTER COLUMN ... TYPE VARCHAR(255) UNIQUE`, which is not PostgreSQL's grammar either.
- That migrations only widen types. Django's reverse migrations narrow them. A shorter `VARCHAR` now works, since its bytes are the
  same. A narrower number is still refused: an earlier version might not fit it.
- That five machines which were idle when pgbench began stayed so. Another benchmark started on them 15 s later. These runs of 12 s gave
  4.6 to 6.8 times PostgreSQL, best against best, and were replaced by [runs on idle machines](figures-0.3.0/pgbench.md), which gave less.

| Clients | PostgreSQL | Daybook |
|--:|--:|--:|
| 16 | 747, 465, 518 | 618, 591, 699 |
| 64 | 667, 646, 758 | 2,240, 1,872, 1,845 |
| 256 | 437, 762, 617 | 5,047, 4,567, 3,464 |
| 512 | 486, 876, 444 | 4,063, 4,748, 3,497 |

## Earlier pgbench runs

On one machine of 8 cores, `01be3ba` was 1.6 to 3.1 times PostgreSQL, best against best, and under twice in two rounds of six. With 256 clients it ran at 14,987,
9,647 and 9,758 a second, and with 8 at 1,876, 2,109 and 1,133. PostgreSQL's own rate varied twofold in that sitting.
