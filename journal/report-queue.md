# The queue for reports

## The problem

In 0.4.0, twenty `GROUP BY`s took lookups' slowest 1% from 11 ms to 983, and 8 of 20 copies of one report got `54000`. Only the pool's threads had a low priority,
and a report that found the pool taken ran on its own thread, at full priority. Memory was refused, never waited for. Spilling moved that refusal to the disk.

## Choices

**A query is judged by what it does, not by its plan.** Selectivities here are constants, so an estimate would make some pharmacy's lookup wait, and let some recursion escape.
The price is that each report runs for a few milliseconds outside the queue.

**A report that must wait lets go of everything.** Waiting in place keeps its memory, its threads of the pool and one of its role's 192 threads, so the 193rd report would get `YD003`.
It also allows deadlock between reports that each hold half. Idle cursors already stop and run again, and compare a digest of the rows that they skip, so the queue uses that.
Not taken: a fixed grant for each report, which must be either too small for an `array_agg` or too large for two reports at once. Nor the banker's rule, since one statement may take
three quarters: all the others would share a quarter, behind one report of any role.

**Who gives way** is wound-wait, by role and then by age. The first version recalled the loser and let the winner ask again. In the seeded crowds the loser was back in its seat
before the winner woke, for ever. Now the room is promised at the recall.

**Turns are leases, for a whole report.** A token for each thread would deadlock: threads block on each other's channels and shared subqueries, token in hand. A turn that runs out by itself needs no
release at any of the places where a thread can block. At first a turn's cores were given away the moment it ran out, before its report could ask again. A role with one report then
got a quarter of the cores beside a role with twenty. With 5 ms of grace it gets half.

**Two kinds of seat,** since all auditors may share one role, and a query of 100 ms should not wait an hour. A long report that finds no seat wastes up to two seconds of a core.

**Priority cannot be taken back** without privileges. So long queries have threads of their own, and one that has become a report ends with it.

**Waiting is not running.** With 15 minutes for both, the last of 200 large reports would always be refused. What bounds a waiting report's snapshot instead is the limit on pins.

**A container's limit** lowers the budgets at the start. Refusing to start would stop clusters that run well today, far below their settings.

**One guard owns what a report holds.** Its seat, room and turn were given back by a call that three paths had to remember. They now go when its `Run` is dropped, and a ticket without one can get nothing.
The wait for a seat makes the `Run` first, so a wait that is dropped leaves no place behind. A seeded test mixes cancels, lost clients, locks and idle cursors, keeps every ticket, and finds the line empty.

**Whether a query may wait is judged at each fetch.** It was judged once, at the start, so a cursor from before a lock waited with the lock held. Its ticket is now excused, for good.
Its room still counts until that run ends, and a thread that has given way keeps its low priority.

## First figures

At `e033a9a1`, an ordinary release build on 32 cores of an AMD EPYC, with under 1% steal, five log replicas and ext4. The sync time was not taken. One projection of 8 cores, 10 million fills, and a million prescriptions. Each line is 20 s at 25,000 a second. Waits are median/p99/longest, in ms.

```sh
scripts/reports --dir DIR --fills 10000000 --logs 5 beside beside beside
scripts/reports --dir DIR --fills 10000000 --logs 5 crowd
```

| Writes, calm | Beside 20 reports | p99's ratio | Lookups, calm | Beside 20 reports | p99's ratio |
|---|---|---|---|---|---|
| 4.53/10.93/31 | 10.86/98.25/280 | 9.0 | 2.96/7.75/20 | 5.20/17.04/39 | 2.2 |
| 3.91/8.07/35 | 10.11/102.93/264 | 12.8 | 2.52/5.87/14 | 4.39/14.79/33 | 2.5 |
| 3.22/6.35/31 | 7.54/69.41/177 | 10.9 | 2.04/4.69/30 | 3.87/11.98/40 | 2.6 |

**Both miss the floor of twice the calm p99.** No request failed, no answer was wrong, and all 82 reports equalled PostgreSQL's.

**200 reports sent at once were all answered,** and equalled PostgreSQL's, in 232 s. There were 383 restarts, and the projection's peak was 2,806 MiB. Nothing here was run on 100 million fills.

## Why writes waited

There were two guesses: that extracts are sent by the threads that serve writes, and that spills share the log's disk. Neither was the main cause.
One build had a switch for each change. The machine and the load were as above, with no steal, and one run each. The disk's figure is what it was told to discard.

| Spills cached | Sending thread | Reports' threads | Writes | Lookups | Disk, MiB |
|---|---|---|---|---|--:|
| | | None: calm | 2.84/7.90/32 | 1.81/5.45/26 | |
| Yes | No | Nice 10 | 6.51/50.78/186 | 3.67/11.58/24 | |
| Yes | Yes | Nice 10 | 6.38/48.82/201 | 3.85/23.04/54 | 2,752 |
| Yes | Yes | Nice 10, `SCHED_BATCH`, slices of 30 ms | 5.97/96.84/233 | 3.45/69.30/175 | 2,200 |
| Yes | Yes | `SCHED_IDLE` | 3.25/14.29/51 | 2.00/12.03/31 | 2,125 |
| Yes | No | `SCHED_IDLE` | 3.44/23.90/62 | 2.12/20.05/60 | 2,276 |
| No | Yes | `SCHED_IDLE` | 3.75/22.73/75 | 2.34/17.00/76 | 9,834 |

**Niceness sets a share, and not who goes first.** A write wakes many threads in a row, and each could wait out a report's slice. Under `SCHED_IDLE` the medians are nearly the calm ones.
Such a thread gets 0.3% of a busy core, so short queries, writes and holders of locks keep a pool of their own at nice 10.

**Longer slices made the tail longer,** which pointed at a lock whose holder had lost its core. A trace of the serving threads' sleeps, on a busy machine, had the links' thread wait 506 ms in 3 s for one mutex, and 76 at once.
Its callers were inlined, but fit the wait for a seat. A report wakes others while it has the line's lock, and so gives its core away just then. Serving threads now only try that lock, or leave a note.

**Every spilled byte was forced to the disk,** by the rule that [paces the store's merges](shared-disk.md), and then discarded with no rest. A file that ends young now never gets there.
Leaving it all to the system was not taken: after 30 s, or at a tenth of the memory, that writes in one burst.

**The sending thread** gained nothing at nice 10. It seems to under `SCHED_IDLE`, but it also took those connections' uses of the line's lock off the serving threads, and that was not told apart.
It boxes every connection's work, and may run any of it at the lowest priority, so it is in `experiments/sending-thread`.

## Figures after those changes

At `d80135ae`, with the first command above and 0.2% steal. It also has the store's cache that lookups do not wait for. Neither that nor the line's notes was timed by itself.

| Writes, calm | Beside 20 reports | p99's ratio | Lookups, calm | Beside 20 reports | p99's ratio |
|---|---|---|---|---|---|
| 3.81/9.76/26 | 5.55/91.81/223 | 9.4 | 2.40/6.89/26 | 3.38/22.80/117 | 3.3 |
| 3.95/9.16/30 | 5.38/24.86/166 | 2.7 | 2.49/6.74/20 | 3.25/15.35/44 | 2.3 |
| 4.17/9.91/30 | 5.32/21.20/57 | 2.1 | 2.62/7.31/79 | 3.27/14.74/42 | 2.02 |

**Both still miss the floor.** The median ratio fell from 10.9 to 2.7 for writes, and hardly moved for lookups, from 2.5 to 2.3. No request failed, and all 70 reports equalled PostgreSQL's.

What is left is not traced. The first round is the one in which the process first touches its reports' memory and starts their pool.
A contended `parking_lot` lock yields its core, perhaps to a report. And the sending thread is still to be timed on top of all this.
