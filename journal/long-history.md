# Work that grew with history

Each of these was found by reading the code with six billion entries in mind. None shows at the sizes that tests reach.

## The manifest

It names every table, and was written with each flush, once a second: 70 to 100 GB a day for a store of 500 GB.

| Option | Verdict |
|---|---|
| A log of edits, as LevelDB has | A new format, with its own recovery and compaction. The manifest is also what a peer copies, whole |
| One list of tables for each run, in a file of its own | A new format, and one more kind of file to pin, copy and scrub |
| **Flush less often as the store grows** | Chosen. No format changes. The tail's bound still limits what a restart replays |

Only the last was built. By arithmetic it writes 3 to 5 GB a day at any size. Its price is that `durable_position`, and so the comparison of new entries, trails
by up to half a minute in a quiet store of 500 GB.

## The sweep of request ids

It scanned the ids' whole space, where every id ever used has at least a delete. It now leaves a mark in the log, the position through which ids are gone,
and reads only runs that reach past it. A second key for each id, ordered by time, would have cost every careful write a version.
A run that a cleanup has merged from everything old still has to be read, until the mark passes its end.

## The date of an entry

A filter on `_time::date` kept four bytes for each 128 entries: 187 MB a statement. The log is now cut into at most 262,144 stretches, and a stretch has one date if both
ends have it. I first took that for enough. In St. John's in 2000 the clocks went from 00:01 back to 23:01, so the same date can stand on both sides of another.
A stretch with a change of clocks now counts as mixed.

## `TRUNCATE`

It wrote a delete for each row, so a large table passed the limit on an entry. The table now moves to new spaces, and readers of the past make up the deletes. That is a
change of schema, which makes every other transaction run again, so a table of up to 1,000 rows is still emptied row by row.

A table's id had also been its space. Two later changes, validating a constraint and `LOCK TABLE`, still took one for the other, and would have tested and locked the rows that were left
behind. Both were found by searching for the old expression. The two are of one type, so the compiler could not help.

## Short reads

On ten million narrow rows, zstd took 35 to 45% of a read through an index, since old runs compress any block that shrinks by 30%. Blocks that a lookup unpacks are now cached.
The stored bytes are still read and checked first, so damage is found as before, and an uncompressed block costs nothing more. In a pipeline, one patient's history had taken 2.6 times as
long at ten million rows as at 100,000, and then took 1.1 times; the first figure is from a busy machine, and the second from a quiet one.

My wrong guess was that the sync of each read's record explained the gap to PostgreSQL. A role that does not wait for it gained only 10 to 44%.

On 8 cores at `cfc2c4b` and then `e4dbed9`, with a million rows and 64 clients, in statements a second for 3 s. Daybook gained little over 4 cores, and I did not find out why.

| Statement | Daybook | PostgreSQL | Ratio |
|---|--:|--:|--:|
| One key | 41,255; 35,780 | 80,614; 86,130 | 0.51; 0.42 |
| `ORDER BY key DESC LIMIT 10` | 28,195; 28,697 | 77,745; 77,865 | 0.36; 0.37 |
| `min` and `max` | 26,333; 20,930 | 70,003; 66,317 | 0.38; 0.32 |
| `ORDER BY indexed LIMIT 10` | 26,170; 21,103 | 80,778; 64,297 | 0.32; 0.33 |
| `indexed IS NULL` | 27,097; 25,048 | 87,490; 67,735 | 0.31; 0.37 |
| `OR` across two indexes | 21,149; 19,690 | 50,482; 33,958 | 0.42; 0.58 |
| Ten rows by an index | 26,255; 22,562 | 58,529; 47,782 | 0.45; 0.47 |
| The same, with a join | 20,472; 19,280 | 45,813; 33,269 | 0.45; 0.58 |
| The head of a queue | 29,786; 27,216 | 91,993; 82,243 | 0.32; 0.33 |
| A read by a primary key added later | 39,239; 34,657 | 83,152; 75,722 | 0.47; 0.46 |
| An update by that key | 25,723; 28,830 | 20,451; 25,101 | 1.26; 1.15 |

## Ten billion versions

The fill ended with cleanup at position 94 million and the horizon near 227 million, and with checks at 150 a second. `journal/figures-0.3.0/history.md` has the causes.
I blamed the 149 runs, and had written that down. A second fill, to 3 billion, gave 3,400 checks a second at 49 runs early on, 550 at 76 runs at its end, and 800 and 1,200 once those had merged to 13 and 8.
The rate follows the versions of each key far more than the count of runs. Moving an older run's cursor only when the newer ones lack a key should help, and was not tried.

## Short reads before blocks were cached

These were the published figures until `short-reads.md`.

| Read | 100,000 rows, ms | 10 million, ms | In a pipeline: 100,000, µs | 10 million, µs |
|---|--:|--:|--:|--:|
| One key | 0.85 | 1.08 | 16 | 20 |
| `ORDER BY key DESC LIMIT 10` | 1.00 | 1.33 | 64 | 171 |
| `min` and `max` of the key | 1.17 | 1.38 | 59 | 93 |
| `ORDER BY indexed LIMIT 10` | 1.30 | 1.73 | 77 | 109 |
| `indexed IS NULL`, ten rows | 1.34 | 1.55 | 85 | 95 |
| `OR` across two indexes, 20 rows | 1.37 | 2.06 | 194 | 261 |
| One patient's `history()` | 1.44 | 1.94 | 265 | 291 |
| One patient's `diff()` | 1.47 | 1.90 | 191 | 353 |
| One row, by a primary key added later | 1.08 | 1.62 | 21 | 63 |
| Its `history()` | 1.24 | 1.74 | 61 | 70 |
| The head of a queue, behind all but 1,000 keys deleted | 1.11 | 1,073, the first time | 81 | 109 |

The first scan to cross the ten million deleted keys read them all, and used up its run. It left a note in memory, by which later scans jump.

The next table has a million rows and 64 clients, on 4 cores at `de0badc`. PostgreSQL 18 came from `scripts/postgres-peer`, with no standby.
The two took turns, for three runs of 2 s. Rates are in thousands a second.

| Statement | Daybook | PostgreSQL | Ratio of the medians |
|---|---|---|--:|
| One key | 37.1, 39.8, 31.7 | 55.6, 74.4, 55.0 | 0.67 |
| `ORDER BY key DESC LIMIT 10` | 18.6, 18.9, 19.1 | 63.0, 63.8, 75.8 | 0.30 |
| `min` and `max` | 23.9, 31.2, 26.5 | 59.6, 60.2, 68.6 | 0.44 |
| `ORDER BY indexed LIMIT 10` | 18.2, 19.0, 21.2 | 59.3, 59.7, 63.1 | 0.32 |
| `indexed IS NULL` | 21.0, 22.1, 25.8 | 71.4, 69.0, 59.6 | 0.32 |
| `OR` across two indexes | 11.9, 12.4, 13.2 | 23.3, 23.9, 21.1 | 0.53 |
| Ten rows by an index | 18.2, 25.1, 18.2 | 45.2, 42.1, 31.9 | 0.43 |
| The same, with a join | 14.7, 14.0, 15.3 | 21.7, 20.1, 20.7 | 0.71 |
| The head of a queue | 27.1, 22.6, 18.6 | 73.9, 73.9, 74.8 | 0.31 |
| A read by a primary key added later | 27.7, 42.3, 31.9 | 54.5, 61.7, 61.9 | 0.52 |
| An update by that key | 30.0, 33.7, 31.1 | 22.2, 19.1, 13.4 | 1.63 |

## The cluster's position

A first run reached 24.6 million in three and a half minutes. The second shared one machine of 8 cores with the measuring of short reads, and reached 400 million.
With 3,000 connections a third of the machine was idle at 135,000 a second. With 9,000 the best half minute was 185,000, but the host's own speed varied by over half. The load now spreads over all of
the URL's projections, which should be the way to 1.2 billion within an hour. No further machines could be had, so that was not tried.
