# Shortening a fresh read

**Problem.** The slowest 1% of lookups may take 10 ms, and exactly 1% are histories with no position. Each went from the projection to the leader,
to a quorum and back, then waited for that commit point to be applied. Their median was 10.7 ms where other lookups took 4.2
([bottlenecks.md](bottlenecks.md)). So they used up the 1% alone, at any load.

## Counting hops

From the moment that the projection has the query, in one-way hops of about a millisecond:

| Design | Commit point known | Its entries here | Verdict |
|---|--:|--:|---|
| The leader asks a quorum | 4 | 3 | What there was |
| A lease | 2 | 3 | An answer would depend on clocks |
| The projection polls every replica | 2 | 3, and the leader's gap and the applying | Built. Alone it saves under one hop, which is why it had been passed over |
| That, and the leader's answer brings the entries | 2 | 2 | Not built. By arithmetic, 5 ms of log at 150,000 a second is over 100 kB for each read, on the busiest link, and most of it is already on its way |
| That, and a follower sends entries before they commit | 2 | 2 | Not built. Projections receive only committed entries |
| That, and the answer lists the keys written since | 2 | Not needed | Not built. About 6 kB a poll, which grows with the writes, and hashes say nothing of ranges |
| **That, and the poll carries what the query read** | 2 | Not needed | **Chosen.** A few bytes, and the certifier already answers this question for every write |

Neither half is worth much without the other. Two hops is the least possible without a clock: something must be heard that was sent after the read began.

## Why it is still linearizable

**The poll.** Every answer was made after the read began. A leader that has committed in its term `T` has everything committed up to `T`.
A later term commits nothing before a quorum votes in it, and that quorum shares a replica with any majority that counts. So a majority still in `T` shows
that no later term had committed. The order of the answers does not matter.

**Old disks.** A replica that voted in `T + 1` and came back with an old disk says `T` again. It is unconfirmed, so it does not count. A replaced process that
still runs is confirmed, so the leader sends the incarnations that its log named last, and only those count. That is the leader's own rule, less its
second kind of quorum, every replica. That kind matters only until an incarnation entry has committed and a majority has heard so.

**The early run.** The query ran at the applied position `A`. The leader checks that its own hash at `A` is the projection's, and that nothing after `A` wrote to
the keys, the ranges, the schema or the horizon. The query would then give the same bytes at the commit point `C`, so `C` is reported and recorded.
Uncommitted writes, colliding hashes and forgotten keys all give "changed", which costs only the old wait.

| What else an answer could depend on | Treatment |
|---|---|
| Privileges, and the read log's mode | They are in the schema |
| The position itself, or another snapshot | The noting reader gives up when it is asked for either |
| The clock, system tables and system functions | The plan is not run early |
| An error, such as a division by zero or a missing table | It is thrown away, and the query runs again at `C` |

**The price.** A plain read no longer shows that its projection has applied the position that it reports. Writes already behaved so. Holding
later `AT LEAST` reads until `C` is applied would hide that, but would refuse them on a projection that was cut off just then, against the manual.

**The leader's round stays,** every 100 ms. It needs no path to the followers, and its time sets the leases.

## Proving the checks

Random seeds from 1000 caught each planted bug:

| Bug | Seeds |
|---|--:|
| `stale-read-index`: no majority is needed | 129 |
| `poll-ignores-terms` | 69 |
| `poll-before-first-commit` | 39 |
| `early-read-ignores-keys`, `-ranges`, `-horizon` | 4, 4, 31 |

The scenario `polls` gave a stale read when the tally was changed to count any replica, confirmed or not.

## Measured

Five log replicas and twelve projections on 4-core virtual machines, one run each. Waits are in ms.

| Histories, at 110,000 writes a second | Median | Over 10 ms |
|---|--:|--:|
| 0.2.0 | 10.6 | 58% |
| Polls and early reads | 5.8 | 12% |

The two halves were not measured apart.

## The record's sync

With histories out of the way, the sync of each lookup's [record](read-log.md) was the next suspect. Its thread sleeps three or four times for each,
and waited for a core longer than it ran. **Wrong guess:** settings that alternated within one run, on the same machines, showed that it is a small part.

| At 130,000 writes a second | Lookups: median / slowest 10% / 1% |
|---|---|
| As it is | 3.1 / 6.8 / 14.5 |
| No sync | 2.8 / 5.9 / 13.5 |
| At least 1.5 ms between syncs | 4.4 / 8.6 / 16.7 |
| Flushes, merges and comparisons paused | 3.2 / 6.2 / 11.8 |

The tail is on the slower projections' machines, which run out of processor: each one's slowest 1% was from 6 to 23 ms.

| Attempt | Result | Kept |
|---|---|---|
| A short scheduler slice for the syncing thread | Within the noise | No |
| Direct writes with `O_DSYNC`, in a program of its own, 1,000 turns twice | Medians of 302 and 275 µs against 298 and 278, with 72 µs of CPU time against 80, and as many sleeps | No |
| A file written first in small pieces, in case a large cached page was written back whole | No change | No |
| While syncs cover four records or more, a reader lets its thread's others run before it starts one (`experiments/read-syncs/crowd.patch`, on `354fa06`) | 32 closed-loop clients on one thread: 51,600 and 56,100 lookups a second on 1.17 and 1.19 cores, against 60,100 and 60,200 on 1.38 and 1.37. That is 4% more for each core, and 10% fewer in all | No |
| Syncing an early read's record while its poll is out | The record must name the position reported, which is known beforehand only while the log stands still. So it is guessed then, and made void if it was wrong | For that case |

## On one machine the sync is the limit

Seventeen nodes share one virtual disk on a quiet 32-core machine, at 130,000 writes a second over 2 million prescriptions. Settings alternated every 2 s
within a run, so a figure is 4 to 6 s of one. Every run is listed, and identical settings differed by up to a factor of two.

| On `32d86f0` | Lookup median | Lookup 1% | Write 1% |
|---|---|---|---|
| 0.2.0, in turn, 8 s | 1.2 to 1.5 | 10.7, 5.7, 5.7 | 53, 17, 16 |
| No sync | 0.8 to 0.9 | 6.1, 5.5, 4.1 | 18, 16, 13 |
| **All sync on a beat of 3 ms** (kept) | 3.9 to 4.2 | 11.5, 10.1, 13.0 | 19, 17, 22 |
| 2 ms | 3.6 to 3.9 | 14.0, 14.4, 16.4 | 30, 23, 31 |
| 1 ms | 2.9 to 3.3 | 16.6, 13.3, 13.5 | 31, 27, 28 |
| No beat | 2.5 to 2.9 | 25.3, 14.3, 23.1 | 64, 29, 59 |

So without the sync this build's waits are 0.2.0's or better, and with it the lookups miss their limit. On the beat, a sync took about 1 ms, and 4 at its slowest 1%.
A reader waited 2.9 and 7.3 to 8.4. **Wrong guess:** that the tail came from syncs that overran a beat and so waited for the next.

| `experiments/read-syncs/beats.patch`, on `1a173b8` | Lookup 1% |
|---|---|
| A beat of 3 ms | 12.4, 10.7, 11.3, 16.1, 13.6, 15.0 |
| A sync that has missed its beat starts at once | 13.3, 13.6, 12.0, 14.2, 14.0, 20.6 |
| That, with a beat of 4 ms | 19.8, 10.8, 19.7, 12.7, 16.1, 13.3 |
| That at 3 ms, and the leader closes batches on the beat, so that the logs share the flush | 22.4, 9.8, 17.3, 11.5, 11.6, 12.3 |
| The same at 2 ms | 19.1, 12.0, 15.0, 17.2, 14.9, 16.0 |

None is outside the noise, so none was kept. What is left is to ask less of the disk, and neither way was built:

| Not built | Why |
|---|---|
| One file and one sync for all the projections of a machine | They would no longer be independent, and a record would lie outside its own data folder |
| Each writes its own pages out, and one of them flushes the disk for all | That is durable only on a file system that overwrites in place |
