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
