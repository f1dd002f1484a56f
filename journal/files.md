# Files: import, export and COPY's speed

## Reading a file without guessing

A misread date in a records database is worse than a refused file, and cannot be taken out of the
history. So a spelling is taken only from a value that can be read one way (`31/01/2024`, `12,5`),
and that value may be the file's last. This rules out inferring from a sample, and costs passes: one
to survey, one to check, and one more to load a file of several parts. The check pass buys something
we had not planned for: a value that cannot be read loads nothing at any size. The two passes take
2.6 s of CPU for 166 MB, against about 11 s for the load itself, so we did not parallelise them.

We meant to use the `csv` crate. Its records do not say whether a field was quoted, which is the only
difference between NULL and empty text, and it reads on through a quote that never closes. The
splitter is about 60 lines. Decoding is one call to `encoding_rs`, in the form that refuses instead of
putting in U+FFFD.

Values are parsed in the client by the server's own `daybook-value`, and sent as binary COPY. That
gives errors the file's line and column, and keeps values out of SQL text. The server's date parser
is deliberately not the first reader: it takes `01/02/2024` as January, and `now` as a time.

We ran both sample files through a script that saves a file in about 75 other ways, each into a new
table and into an existing one: 300 runs. None was silently misread. The 11 to 13 refusals of each
set are things like `n/a` in a number column, a row of totals or of units, and a NUL. Left as they are:

- An extra column is refused for an existing table. Dropping data in silence is the greater harm.
- Text is not normalised. `é` as two characters gets a note, and is stored as it came.
- With `--create`, a column where *every* number has a unit beside it becomes text.

## Resuming

| Where progress is kept | Why not |
|---|---|
| A file beside the input | It cannot be atomic with the commit, which is the whole problem after `40003` |
| A ledger table | Exact and permanent, but a role with only INSERT could not import, and every user would see the table |
| Request ids from the file's hash | Correcting line 900,000 changes the hash, and the first 899,999 would load again |
| **Request ids from the table's id, the first row and the part's number** | Chosen. It is per role. The server keeps these ids for ever: with the usual 30 days, a keyless file loaded twice |

Three things had to be worked out.

1. *Asking without sending.* A request keeps its first results. So a part's transaction begins by
   selecting a setting that holds the part's digest. The same SELECT under the same id, rolled back,
   returns the earlier digest or nothing. A resumed run sends no loaded part again, and notices if one
   was edited. The first version failed its test: a bare `SELECT current_setting(...)` is answered as
   a SHOW, outside the request. It was safe even then, since the server refused with `22023`.
2. *Errors are outcomes too.* A part that broke a foreign key would get that error for 30 days, even
   once the parent row was there. The COPY therefore runs under a savepoint, and the command
   disconnects on an error, which leaves the id free.
3. *A table that was dropped and made again* must not count as loaded. That needed
   `daybook.table_id`. It also forced CREATE TABLE into a transaction of its own, before the first
   part, so a new table's key is checked for repeats in the client, or a bad file would leave a table.

## The formula guard and the round trip

An apostrophe in front stops a formula, but changes the text. To undo it exactly, text that already
looks guarded is guarded again, and import strips one only from a quoted field. Being lenient on import
broke the round trip in three more places, each mended in the export: a row of NULLs looks like an
empty row (so it starts with `\N`), and a row that starts with `Total`, or equals the header, is
refused (so those are quoted).

## COPY

All figures are from release builds on a 32-core machine with a load of 45 to 130 from other work.
`experiments/copy-speed/run` loads 150,000 rows with an index, into 3 log replicas and 2 projections,
and into PostgreSQL 18 with the history trigger and two standbys, one of which must confirm. Medians
of five; the target was twice PostgreSQL.

| | Daybook | PostgreSQL | Ratio | The statement alone | Projection's user CPU |
|---|---|---|---|---|---|
| Row by row, four runs | 2.1 to 2.6 s | 3.4 to 3.8 s | 1.3 to 1.8 | 1.1 s | 1.3 s |
| Keys sorted first, one run | 2.0 s | 4.3 s | 2.1 | 0.65 s | 0.86 s |

The last two columns are the steadier ones; the ratio moves with the machine's load.

Nearly half of the statement was the transaction's B-tree of writes: three descents a row, for random
keys, each missing the cache. Sorted *descending*, every key goes in at the front, where the tree's
linear search within a node stops at the first comparison. The price is that a duplicate is found at
the end, with no line, so any error rolls back and runs again row by row.

Wrong guesses: the first version of this sat behind a threshold that the loader never reached, since
it wrote after each row, and we timed it twice before the profile showed no sort at all. Telling the
allocator never to return memory removed much of the system time, but changed the statement's time
by only about 15%, and was not kept.

Later (`5d27662`), a profile of 300,000 rows was 58% page faults: the load touched a separate, oversized buffer for each key and row.
Now pieces of 256 KiB, cut between rows, are parsed on several threads into shared buffers. Tables with an identity default or
a hidden key stay on one thread, since their rows depend on order. I expected the whole to halve, and **it did not**: 0.9 to
2.4 s in six runs, against 1.4 to 3.8 s in three before. The statement takes about 0.4 s of that. The rest is the commit and first touches of memory.

`COPY` out passed values from the scanning threads through the query's thread to the connection's, which encoded them
all. Now the scanning threads encode, and 300,000 rows take 77 to 152 ms against 181 to 226. Inside a transaction
rows are still encoded one by one, because its digest of a result must not depend on how that was cut.

What is left is the commit, 0.6 to 1.1 s: the entry is copied, hashed and applied whole at each hop.
`import` waits for each part's commit before it sends the next. Overlapping them could nearly halve
its load stage, but a part could then break a foreign key that the one before it would have met.

### Why some runs were slow

[The figures](figures-0.3.0/auditing.md#copy) from a quiet machine were twice PostgreSQL in the median, with
outliers. I expected a timer or Nagle's algorithm. It was neither:

| Found | Done |
|---|---|
| After a large entry, the log replicas [echoed each other's excuses](large-entries.md#the-excuse-ended-too-soon), on a core each | Fixed. It saved CPU, but on 32 cores no time that I could tell from the noise |
| A process's first `COPY` out started the query pool's 64 threads in order to ask for none | Fixed: 600 rows took 7.5 to 10.8 ms, and now 1.8 to 2.2, in three runs each |
| Small loads and dumps were late by multiples of about 5.5 ms | Not fixed. See below |

A loop that touches 1,500 fresh huge pages takes 4.9 to 5.8 ms for each (5th to 95th percentile). For 100 pages right
after other work it took 0.07 ms. Presumably the virtual machine's host must supply the page. With
`MIMALLOC_ALLOW_THP=0` the steps go: in ten runs on a new cluster, 600 rows went out in 1.4 to 2.1 ms against 1.5 to
13.5. But they went in no faster, at 4.8 to 10.3 ms against 4.1 to 6.4, and the main job
[pays 4% more CPU](client-threads.md#small-things-side-by-side). So huge pages stay.

Two changes were built and dropped. These are the first of four loads of 300,000 rows on each of two new clusters:

| | Without | With | Why |
|---|---|---|---|
| Proving the sorted keys absent on several threads | Statement: 325 and 336 ms | 495 and 511 | Probably the one lock on the transaction's reads |
| Loading the certifier's buckets 64 writes ahead | Commit: 553 and 546 ms | 532 and 493 | Later commits varied by ten times that gain |

Rows of long text load only 1.4 to 1.8 times as fast as into PostgreSQL. Their profile is hashing and copying, hop after
hop. Passing an entry on while it is still arriving would overlap the hops; that was not built.

## A row of NULLs, or a gap

In CSV both are `,,`. Export used to start such a row with `\N`, which only our import understood.

| Option | Verdict |
|---|---|
| Keep `\N`, and drop it only under `--raw-text` | The default would still give PostgreSQL a wrong value |
| Mark the header when the file has such a row | The header has left before the row is seen. Always marking it changes every export, and one column leaves no room for a mark |
| Load `,,` as NULLs whenever the table allows | A spreadsheet's gaps would become rows, silently |
| **Ask, only when both readings are possible** | Chosen. A key or a `NOT NULL` column settles it, as do CRLF and a byte order mark, so few files are asked |
