# Schema changes, constraints and busy rows

Seven years of rows must stay readable through every schema change, and no constraint may rely on a
lock, because there is none: a transaction runs on one projection and the leader only checks what it
read. Timings here are from a 32-core machine shared with other builds (load 35 to 55), one run each,
on the in-process cluster (one log replica, two projections, disks in memory). Trust the counts and the
ratios, not the rates.

## The catalog is rows, and stored rows are never rewritten

Definitions are ordinary keys, so `AS OF` gets the schema of its day for nothing. The open question was
`ALTER TABLE` on a full table.

Rewriting rows, as PostgreSQL does for a type change, was ruled out without building it. It would give
every prescription a new version whose `_actor` is the administrator, which answers "who altered this
after dispensing?" wrongly, and it cannot fit one entry. So a column has a *cell* number that is never
reused. A row that ends early takes the column's stored default. A change of type that alters the bytes
(`integer` to `numeric`) adds one unused cell, so a row's length says which type it holds. That costs a
byte a row for each such change, and no version tag in the rows of tables that never change.

The price is that types can only widen: `history()` must decode every old version in today's type, so a
cast that can fail or round is refused, and so is a `USING` expression.

Views are kept as text, which a rename would break. Rewriting the text needs a resolver for every
scope, and refusing renames under a view makes views a trap. Instead a view records what its names meant
(table ids and cells), and is bound against a catalog that wears those names. It also freezes `*`, as
PostgreSQL does. Whether a view needs a dropped column is found by binding it again, plus a cautious
test for names that would silently bind to something else; that can refuse a drop that PostgreSQL allows.

## Building an index without stopping writes

One entry adds the index, small transactions fill it, and one entry marks it valid. The question is what
those transactions should depend on. Both were built; the loser is one line, `txn.scan` in place of
`txn.snapshot().scan` in `Build::fill`. With 500,000 rows and eight writers updating an unindexed column:

| A batch depends on | Build time | Batches that had to hold back writers (of 123) |
|---|---|---|
| The rows that it read | 3.9 s | 119 |
| Only the entry keys that it writes | 1.4 s | 0 |

The second is right only if a writer that changes an indexed column always writes a delete to the old
entry key, even when the entry is not there yet. Leaving out that delete fails the test that builds
indexes under random writes. Two traps showed up while writing it. In an unfinished unique index the
entry may belong to another row with the same values, so it must be read before it is deleted. And a
transaction cancels a delete against its own insert, which would have removed the fence.

The writers' worst wait was 147 ms with entry keys and 78 ms with rows, and they got through fewer
writes a second. That is the opposite of what we expected. On that machine, with one thread standing
for the whole cluster, it says little; it should be measured on real processes.

**On several threads, an index of 30 million rows took 20.2 s: 1,487,000 a second,** against a floor of 570,000. That is one run of `taskset -c 0-7 scripts/benchmark --projections 1 --preload 1000 index`, with no other writer.
At `e033a9a1`, an ordinary release build on 32 cores of an AMD EPYC, with under 1% steal, five log replicas and ext4. The sync time was not taken. The whole cluster had 8 of those cores. Neither 0.4.0 nor PostgreSQL was run beside it.

## Busy rows

An update of one row by key tells the leader which cells it depends on, and the leader moves it onto the
newest version. Sixteen clients on one row, `SET n = n + 1`:

| | Commits a second | Runs for each commit |
|---|---|---|
| Depends on the row; runs again, then takes a turn | 1,171 | 2.93 |
| Rebased | 12,533 | 1.00 |

The same analysis lets the statement decode only the columns that it uses and copy the other cells:
1.03 µs against 1.29 µs for the general way, of which 0.16 µs is the transaction and the store's read
(`examples/statement_cost.rs`). We had guessed at a larger gain; the conflicts are the real one.

A wrong rebase is a wrong answer, so it is tested against running the statement again, on random
statements, rows and concurrent changes. To test the test we planted seven errors in the analysis. It
caught six. It missed a limit that was not shifted by the amount added (`qty = qty - 2 ... AND qty >= 2`),
because it seldom guarded the column that it added to. It does now.

A foreign key to a busy row still conflicts, since the child reads its parent's whole row. The leader
would need a read that asks only "does it still exist?".

## Identity values

A counter row in the inserting transaction gives ids with no gaps, and makes all inserts conflict.
Sixteen clients inserting:

| | Commits a second | Runs for each commit |
|---|---|---|
| A counter row, written in SQL | 1,278 | 2.95 |
| Blocks reserved in a transaction of their own | 14,108 | 1.00 |

Fixed blocks would make a quiet table's ids jump by thousands between projections, which an auditor
would take for missing records. So a block is one value, and doubles only while blocks last under
100 ms. A transaction remembers what it drew, or running it again would change `RETURNING id` and turn
every conflict into `40001`.

## Grants and the past

Today's grants govern every position, so they are kept by table id and outlive `DROP TABLE`. The first
version gave a dropped role's dropped relations to the administrator. Reading the tests' output showed the
hole: a role makes a view over a table that it may not read, grants it to `PUBLIC` and drops it; once
that role is dropped, `AS OF` runs the view with the administrator's privileges. The dropped role now stays
the owner. Replacing a view and then being relieved of it was the same hole, and is refused.

## On real processes

Five log replicas and three projections, twelve clients writing identity rows under unique and foreign
keys, one busy counter and a table of 2 million rows. A unique index was built under them; a second build
was cut off by killing its projection, and finished by the same statement elsewhere while the log's leader
was killed. All 5,178 acknowledged ids were distinct and in history, the counter matched its
acknowledgements (plus the one in flight at the kill), no child lacked a parent, and the index counted the
same rows as a scan. The machine's load was over 120, so the times (21 and 33 s a build, the longest write
197 ms) say nothing of a quiet one.

## Against PostgreSQL

The scripts for writes, conflicts, constraints, foreign keys and `ALTER` were also run on PostgreSQL 15.
Rows, command tags and error codes agreed, except for the order of two `RETURNING` results, which is key
order here.

## Fine points

The manual gives the rules. These are their corners, as built for 0.5.0.

`TRUNCATE` moves a table of over 1,000 rows or 256 KiB to new spaces. The past shows an update for a key that the same transaction puts back.
If the transaction also loads the table, its other writers wait while the entry is sent. `RESTART IDENTITY` leaves alone a sequence with no `OWNED BY`.
A hidden key keeps each session's rows in the order of their insertion.

A column that a view uses cannot be retyped, or dropped without `CASCADE` (`2BP01`). It uses those that it names, and those that it takes
by `*`, `TABLE`, `USING`, `NATURAL` or an alias's list. A view never sees the columns that a table or a view below it gains later. Its
`'name'::regclass` follows that table, index or sequence through renames, and a drop of it needs `CASCADE`. When a
column is retyped, the quoted constants in its default and checks keep their old type. A change that would leave a view, a check or
a default unusable is refused. A word that is a value, such as `user` or `current_role`, names a column only in double quotes.

Where today's names would not do, as after the rename of a column in `USING`, the table gets a list of aliases.
A `*` stays only for a subquery's columns that share a name. If no text is found that means the same, as when a new column
hides the `_person` that the view shows, the definition is NULL.

`CREATE TABLE ... AS` is recorded as a read, without its strings, and runs again whole if a row that it read changes.
An index is filled on up to eight threads of low priority. `ON CONFLICT`, `GROUP BY`, `diff()` and foreign keys do not use an unfinished key, and the catalogs do not call it validated.

The horizon follows in steps of a hundredth of the period, but at least a second and at most a minute
apart, so history is never kept for less than the period. Months and days are those of UTC. What is a month
old on a day that the month lacks, such as 30 February, waits for that month's end. Entry
times decide what may expire, and a projection's own clock can only delay it. The horizon governs queries and
projections' disks; the log keeps every entry.
