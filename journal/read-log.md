# Recording reads without paying for an entry each

## The problem

A regulator asks who looked at a record. The answer is only worth having if it is in the log, under
the same hash chain. But the main job has 10,000 lookups a second, a projection can answer 50,000,
and all 12 projections apply every entry. At the budget of 3 µs an entry on each projection, an
entry for each lookup would cost 36 µs, more than the lookup, and adding projections would stop
adding read capacity. That is arithmetic: I did not build it.

## What was chosen

**Many records in one value.** To the store, a batch is one key. Its cost on the other nodes is for
bytes only: hashing, copying and compressing. Texts are written once a batch, which leaves 25 bytes
for a lookup with two parameters. The price is that a search by role or parameter unpacks every
batch in its period. The key starts with the time, and the value with the range of positions read,
so those two filters are cheap. For that, the executor now tells a virtual table the bounds on all
its `bigint` and `timestamptz` columns, where it had told only of one ordered column. Records are
not ordered by time across projections, so claiming that order would have made `ORDER BY` wrong.

**Not quite a blind write.** A batch reads one key: its own. No other batch has that key, so they
never conflict. A truly blind write would be inserted twice when a commit's fate is unknown and it
is sent again; the read makes the second try find the first.

**A timer, against the usual rule.** Everything else batches whatever is waiting. Here nobody waits
for the commit, so that rule would only turn each projection's spare time into entries: the strict
rows below show 400 to 600 a second from one projection, against 6 with a 200 ms delay. The delay
is also most of what a power cut can lose. Nothing ticks while the queue is empty.

**One place to wait.** Results leave a session in many ways: at once, streamed, held until a
commit, through a cursor, inside a receipt, inside an error. I first listed those exits, meaning to
put a wait at each, and did not trust the list. Instead, a read that must wait (strict, or no room)
declines to run on the shared thread, as a long query does, and waits on its own thread *before*
it runs. The cost is a thread handover for each strict read, and 256 of them at once. Errors need a
second wait, because `UPDATE ... SET drug = drug::int` quotes the row without being a read.

**Writes that read.** `BEGIN; DELETE FROM rx RETURNING *; ROLLBACK` shows a whole table and leaves
no entry, so such writes are recorded. The main job's writes are not, so they pay nothing but a
reference count on their arguments. An `UPDATE`'s count of rows is an answer too, so it is recorded when it
leaves without versions behind it. Recording every `UPDATE` would have put a record on 80% of the main job's writes.

**Refusals under pressure.** A read that finds no room becomes a refusal, which needs a record too.
Refusals get a reserve of the same size, and past that they wait without limit. Dropping them was
the only alternative.

## Measured

`scripts/read-log-cost target/debug/daybook 19400 16 5 4`: 5 log replicas and 12 projections, 16
closed-loop clients on one projection with 2 threads, 4 rounds of 5 s, modes interleaved. A debug
build (opt-level 1), on 32 cores shared with compilers at a load of 45 to 77. Medians, with ranges.

| Mode | Lookups a second | CPU on the projection asked, µs a lookup | CPU on the other 16 nodes, µs a lookup | Entries a second | Bytes a lookup |
|---|---|---|---|---|---|
| off | 64,900 (44,400-77,200) | 26.1 (21.8-28.4) | 9.0 (6.9-13.0) | 0.4 | 0 |
| batched | 51,300 (34,000-60,500) | 29.0 (21.8-30.8) | 20.3 (17.1-27.8) | 5.7 | 25 |
| strict | 3,670 (3,290-4,710) | 258 (253-262) | 614 (519-658) | 445 | 40 |

- The other nodes use about 0.55 of a core together when idle, which is all of their figure for
  `off`. Batched adds about 0.45 of a core at this rate: 9 µs a lookup, or 0.6 µs on each node. I
  had guessed far less for 25 bytes. Part of it is not for bytes at all: a log that moves wakes the
  flushes, merges and the comparison of rows. I did not separate the two.
- On the projection asked, batched and off overlap. The medians differ by 3 µs.
- Strict is bound by the commit: 4.3 ms a lookup, with 8 lookups in an entry. With only 16 clients
  it pays a 17-node commit for each 8. A run with 200 clients shared a commit among 25 to 75, but
  the machine's load was over 100 and logging in took much of the run, so I quote no rate from it.
- On 240,000 records, `count(*)` took 77 ms, and 4 to 6 ms with a condition on time or position that
  none met (one run each, debug build).

### In a release build, on a quiet machine

I set out to remove a cost of 21%, and most of it was the debug build and the noise. With 64 clients, in medians of five rounds:

| Batches | Off, a second | Batched | Projection asked, µs a lookup | Other nodes, µs a lookup | Bytes a lookup |
|---|---|---|---|---|---|
| Plain | 163,700 | 153,700 | 11.2 to 12.1 | 2.2 to 4.4 | 24.8 |
| Compressed at the source | 159,400 | 146,100 | 11.0 to 12.0 | 1.6 to 2.9 | 6.7 |

A profile put the other nodes' part in flushes and merges, each of twelve compressing the same bytes again. Compressing once
took about 40% off that, and the log grows a quarter as fast. It did nothing for the projection asked, where the two rows' 6% and 8%
are within the noise of each other. There the recording functions are under 2% of the profile. My guess for the rest is two
threads sharing one queue's cache lines, which a queue for each thread would test. I did not build it: at the main job's 10,000
lookups a second, recording is under 0.5% of the nodes' CPU.

## Outliving a killed process

| Option | Verdict |
|---|---|
| Send sooner | Shortens the loss and never ends it, and does nothing while the log is away |
| A `write` for each record | A system call under the queue's lock, for every lookup |
| A mapped file in `/dev/shm` | No disk involved, but it does not outlive a container, and nothing removes it with the node |
| **A mapped file in the data folder** | Chosen. A copy of 25 bytes and one store |

The length and CRC share one aligned word, stored last, so a kill at any instruction leaves whole records. The checksum
matters more than it seems: a damaged batch, once committed, would make `daybook.reads` fail for ever. The batch in memory stays the
one that is sent. A recovered batch keeps its key, so the read of that key, which already settled commits in doubt, settles this too.
Files are filled with zeros first, since a store into a hole on a full disk is `SIGBUS`. A copy-on-write file system can still do that.

## Outliving a power cut

`synced` is the default since `be04810`: an answer waits until its record is synced or committed. Ordinary writes replaced the
mapped file, and one thread syncs for all who wait. It proved to be the dearest thing added since 0.2.0.

| Cost | Figure |
|---|---|
| A sync | About 150 µs of CPU time. At 830 lookups a second few share one, so it takes 8 to 11% of a core on each projection |
| One machine, at 140,000 writes a second | Slowest 1% of lookups 18 to 24 ms against 4.4 without syncs; of **writes** 36 to 85 against 14 |
| Closed-loop lookups from 16 clients | A third of `batched`'s rate |

Writes suffer because the logs' syncs queue behind the same flushes of one disk.

| Attempt | Result | Kept |
|---|---|---|
| Wake only the readers that a sync covers, with one timer each | Not measured alone | Yes |
| Ask for the commit after 10 ms, not 2 | The median sync took nearly 2 ms, so many readers were ending a batch. One run gave 27 / 14.5 ms for the slowest 1% of writes / lookups; later runs did not repeat the gain | Yes. A disk known to be slow gets no wait at all |
| At least 2 ms between syncs | 26 / 17.7 against 29 / 20 at 130,000: syncs already took about that long | No |
| All projections of a machine sync on one beat of its clock, while crowded | 2 ms: 23 / 14.2 and 32 / 16.5. **3 ms: 20 / 13.0 and 19 / 12.1.** 4 ms: 31 / 15.9 and 19 / 13.3. None: 38 / 21.8 and 41 / 18.0 | At 3 ms. It adds 1.4 ms to the median lookup |
| Direct writes with `O_DSYNC`, in a program of its own | A quarter less CPU time with one writer, and the same waits. The flush is the cost | No |

[fresh-reads.md](fresh-reads.md#the-records-sync) has later attempts, such as starting a sync only when the client thread has run out of work.

## Left open

Records outlive the retention horizon. Deleting old batches would be a small sweep, but
`advance_horizon` would then let an administrator remove who looked from the table.

## A role with no privileges

Only a record's bytes past 1 KiB were paced, so a role that could only log in added 48 MB with 60,000 small reads. A quota shared by all projections is not needed, since a rate on each is a bound too.
Holding output back is not enough by itself: a client can pipeline, cancel the wait or hang up. Refusing is not enough either, since a refusal is recorded with up to 32 KiB of text.
So past its allowance such a role is held back, its queries are refused, and its refusals lose their text. It can read no row, so that text could clear or name no reader.
Each refusal, like anyone's failed login, still adds a short record.

## Fine points

The manual gives the rules. These are their corners, as built for 0.5.0.

### What `readers()` lists

| A read | `certainty` |
|---|---|
| Names the table once, and its `WHERE` asks for this key with `=`, `IN` or `= ANY ($1)`, or it moves a row that it so asks for to this key | `certain` |
| Asks in that way for other keys only, or does not use the table | Not listed |
| Is a query that asks in that way for values of another column, such as a patient's number, none of which the record has ever had | Not listed |
| Uses the table in any other way, in a query of several positions, or through a view, `daybook.changes()` or `daybook.log` | `possible` |
| Ran in a transaction that had changed the schema, had its strings withheld or its text cut, changed keys through a foreign key, or read a position whose schema has expired | `possible` |
| Is a refusal whose message may have quoted a row, of a statement that names the table, a view of it or a table whose changes cascade to it. Its `position` is NULL. So is such a refusal whose text was cut, and one for a deferred foreign key | `possible` |
| Is no read, but one end of a gap in which reads may be missing. Its `role` is NULL | `gap` |

A settled read runs under the officer's role, session and clock. So a possible read has a `position` only if it, and every view beneath it, keeps to tables, views, `diff()`, `history()` while there is no horizon, the feed of named tables,
and functions of their arguments alone. Any other cannot be settled, and stays `possible` with a NULL `position`: one with `current_user`, `current_setting`, `now()`, `current_date`, a system table, the feed of all tables
or another `daybook.` function, or with the word `now`, `today`, `tomorrow` or `yesterday` in a string or parameter. So does one that was cut or withheld, one that came after a write in its own transaction, a repeat's stored answer,
and one that uses `diff()` or the feed at a position from before cluster version 6, which corrected them.
A record from before cluster version 6 does not say whether it followed a write, so it clears nobody. It has a `position` here only `AS OF` a position of an earlier version.

Another column clears a read only if the record's values are known. So the read stays `possible` if it followed a write in its transaction, or is from before cluster version 6.
It does if it may have met a version that has expired, as any `history()` or `diff()` from before the horizon last moved may.
`readers()` judges by today's horizon. So a move can add `possible` rows, even within a transaction or under `AS OF`. A legal hold prevents that.
It does if the primary key was added later, the column was converted to another type, or the record has had over 64 values there or 64 MiB of versions.

Reads of a table that had one of this table's names before it count too, until that gave the name up.
A transaction that reads the records and then writes does not conflict with those from the 10 s before it began, or later.

### What is recorded

- **A read** is any query that runs: alone, in a transaction, in `COPY ... TO`, a cursor or a
  receipt, or from the console. A write counts too if it has a `RETURNING` of more
  than `_position` and `_time`, or draws on a query or another table, even if it is rolled back.
  So does one that changes a primary key, and an `UPDATE`, `DELETE` or `ON CONFLICT` whose count of rows may have no versions behind it: it matched
  nothing, it left a conflicting row alone, or its count was sent before a commit, or its transaction has a savepoint. So does a write that fails, if its refusal would not show which tables it used.
  A repeat under a request id that is given stored rows is a read of the first try's position. If the role may no longer read them, it gets `40003`, which names the position of the commit.
  Where the statement's text does not say what it read, as with the feed, a receipt, an insert from the past or a transaction that altered or dropped something or made a view, any loss of `SELECT` counts.
  If the horizon has passed a later change of the schema or of roles, such a statement needs `SELECT` on every table and view. So may one whose own tables or views have changed since:
  if it no longer binds, if any view was changed or anything dropped, or if the role may have lost a table that was changed or made since. A stored error that may quote a row is withheld likewise, with `42501`. One that is stored with no position may instead keep its code and lose its text.
  A transaction that the server runs again has its reads recorded for each run.
  If it queued for a busy row and then committed, they are recorded once more, at the position before its entry. So is a `RETURNING` that shows what another wrote meanwhile.
- **A refusal** is any error that a logged-in client's request gets, or that ends its connection. Those that a failed disk could not keep show as a gap. A query that fails as it runs
  has both records. `statement` is NULL for an error in `SET`, `COMMIT` or the like, or in binding
  arguments. The first 16 KiB of the statement are kept, and the parameters if they take no more.
  For a console request that is no single query, `statement` is its path, and the one parameter is its body.
- **A login** is recorded once its password is proved, even if its settings are then refused.
- **Not recorded:** other writes, which are entries with their actor if they commit; `SET` and `SHOW`; and connections that end before proving a password.

No role's password is recorded:

- A refused text that is anything but one query or change of rows loses its comments, its strings and its parameters.
  So does one that has the keyword `PASSWORD` or builds a statement that sets one. It ends at that keyword, at a role's unknown option
  that has a value, at a bare URL, `PGPASSWORD` or `IDENTIFIED BY`, or, if it has a stray quote, at its first string.
- A read may build a statement, as for psql's `\gexec`. It counts as one that sets a password if, in its text or parameters, a string or a slot
  of `format()` follows the word `password`, or if it joins text and has both that word and the start of a `CREATE` or `ALTER` of a role. It loses its
  comments and, unless that was all, its strings and parameters. Its text then ends with `/* withheld */`.

### Syncs, batches and gaps

While nothing is being written, a short `synced` read's record is synced as it waits for its commit point. If the position has moved after all, that record is made void and the true one added.

`synced` readers share syncs. In a busy cluster on one machine, all projections sync together every 3 ms. Once one has waited 10 ms for the disk, they ask for the commit too until a sync is quick again, so a slow, stalled or full
disk costs a commit. If neither comes within what the statement has left of `daybook.wait_limit` (a second, if that is 0), or within those 10 ms, the unsent results are dropped and the
connection ends with `YD003`, or with `40003` if a write committed in the same request.

A strict read does not wait for its projection to catch up, but on a slow link word of its record can be late behind that backlog.
Its connection ends, with `40003`, only where the results' own transaction has committed. While the log's disks are full, reads go on until the witnesses' rings are too.

Until a record commits, it is in memory and in a file in the projection's data folder. The projection sends
a batch 200 ms after its first record, or sooner if the batch reaches 256 KiB or a reader is waiting for its commit.
Up to eight are on their way at once. With no records it sends no batch.

A gap for a removed projection or a new folder ends 11 s after it is committed, since the old process may be cut off and still answering.
Until the log knows a new folder, which takes one commit, every role's reads on it are as for `strict`.

So that a copy can be told from its folder, each projection commits the folder's age every 10 s while any role is `synced` or `batched`,
even when it is idle. A copy passes for the folder if no later age reached the log: if it is newer than that, if the log could
not write in all that time, or if no role had such a mode and the projection was idle. In the last case only logins and refusals can be missing.

For a role with no privilege, changes of password and outcomes under request ids count toward its allowance too. One that does not fit gets `54000` and writes nothing; if a `ROLLBACK` was to store it, a later try gets `YD004`.

## Blocks of old records, as built

Once 2 MiB of records or 1,024 batches have gathered, or an eighth of a small window, a projection commits a *block* for them. Blocks stay in the stores, at 2 to 3 bytes for each lookup and about ten for each batch.

- Its *list* has each batch's key, entry and length. So a query knows what it must fetch, and a file or a witness that offers an old batch again is found to be a repeat.
- Its *filter* has each statement's text once, and hashes of the parameters that the statement tests for equality.

The same entry moves the *floor of reads* if the listed batches above it pass the window. Merges then drop the batches up to there, and the tables of old runs that hold some are written again.
The metric `daybook_store_reads_floor_position` is that floor. A late batch can keep one table for one more window. Gaps, claims and streams never leave.

The standing comparison, a snapshot's check and `verify` leave out the batches below that floor.
A replay checks every block against its batches. One that could hide a record fails `verify --data PROJECTION --log LOG`, and any receipt of these two tables.
`scripts/planted-bugs 0 reads-` plants mistakes about the floor in the simulator.

### What `readers()` unpacks

It judges each filter's statements as it would judge their records, and unpacks only the batches that may have a row for it. One search in a thousand also names up to 16 batches in vain.

| Reads | Are unpacked |
|---|---|
| Of other tables, and logins | Never |
| That test a column of the record against a parameter, if it is a text, an integer, a UUID, a date or a boolean | Where the value's hash is found |
| The same, of another type, or where one value in the block is spelt otherwise than its type writes it, such as `007` | Wherever that statement is |
| That are `possible` whatever their parameters | Likewise |
| Whose texts pass 16 KiB in one block, or a sixteenth of its records if that is more; or that no block lists yet | Always |
