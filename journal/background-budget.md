# One budget for background work

**The problem.** A build that met the limits for five seconds missed them over a minute. On 10 million prescriptions the slowest 1% of writes once took 642 ms,
while merging, comparing and scrubbing took 3.2 cores. Each of the three had a pace of its own, and only merging knew of clients.

All 17 nodes and the load shared 32 AMD EPYC cores and one virtual disk, in plain release builds. Waits are median / slowest 1% in ms. No request failed, and no answer was wrong.

## What a long run does

`scripts/benchmark --preload 10000000 --rates 85000 --lead-in 35 --worst 14 minute` sets each second's waits beside the threads' time and the disk's counters.

**Wrong guess: that the three take cores from clients, and so cause the long waits.** In the worst seconds *more* cores are idle, and background work takes no more than before. The disk has slowed.

| One run, at second | Slowest 1% of writes | Idle cores | Time with a thread waiting for the disk | Disk, MB a second | Thousands of writes | Merging, comparing: cores |
|--:|--:|--:|--:|--:|--:|---|
| 43 | 62 | 6.3 | 9% | 375 | 10 | 0.7, 1.1 |
| 72 | 173 | 10.8 | 20% | 365 | 5 | 0.8, 1.4 |
| 76 | 879 | 17.8 | 30% | 293 | 3 | 0.7, 1.6 |
| 80, catching up | 196 | 5.8 | 5% | 468 | 12 | 1.1, 1.4 |

All six runs stalled for 5 to 10 s between seconds 65 and 85, and so did three at 100,000, with the stall between seconds 75 and 101. Outside the stalls the slowest 1% of writes took 20 to 60 ms.
The cluster writes 280 MB a second before its first large merge, and 390 after. Flushes are 125 of that, merges 115, and the logs and their sealing 60 each.

**The disk stalls by itself under that load.** `experiments/disk-alone/steady.py` writes files at a steady rate and times small syncs beside them. No part of Daybook runs, and it removes nothing until it ends.

| MB a second | Seconds | The usual median sync, ms | Stalls, in which the median was 12 to 55 ms |
|--:|--:|---|---|
| 390 | 90 | 0.6 | Seconds 33 to 42, and most of 69 to 81 |
| 390 | 90 | 0.5 | 48 to 60, and from 84 |
| 390 | 90 | 0.4 | 33 to 48 |
| 290, three times | 21 | 0.2 to 0.6 | None, but these runs were too short to clear that rate |

So on this host a long run at such a rate measures the disk, which seventeen nodes share. Why it stalls, and the highest rate that it can keep up, are not known.
The next things to try are a disk for each node, fewer bytes written, and pausing merges while syncs are slow. Sealing wrote as many bytes as the logs had, so it is the first place to look.

**The comparison could not keep up, whatever its share.** It rested at least 20 ms after each slice of a megabyte, which by arithmetic allows under 100,000 entries a second.
Once behind, each projection took its whole backlog as one window. Their slices then differed, so each was read twice: for its own question, and for a peer's.

## Lookups of three seconds

One run at 25,000 had lookups of 3 s while no write took over 234 ms. The suspect was the new [waiting batches](waiting-batches.md), and they are innocent.
An auditor sends a lookup every 20 ms on one connection, and a wait counts from when it was due. So once lookups take over 20 ms, they queue behind each other without bound.
A pharmacy has 120 ms between its writes. That run had lost 5.2 cores to the host, and its median write took 27 ms.

To check, the log replicas of two small debug clusters were stopped for 30 ms in every 33, side by side:

| | Writes | Lookups |
|---|---|---|
| 0.6.0, which has no waiting batches | 25 / 75 | 880 / 1,280 |
| With them | 27 / 268 | 1,148 / 1,557 |

With pauses of 5 and 15 ms, on a crowded machine, the lookups' slowest 1% was 255 and 143 on 0.6.0, and 550 and 274 with the batches. Those are single runs, and leave room for a smaller cost.
Three runs at 25,000 on a calm host had no lookup over 33 ms.

## The choice

`node/src/projection_driver/budget/` decides, with no clock or thread. [The manual](../docs/operations.md#background-work) has its rules.

| Option | Verdict |
|---|---|
| The system's idle priority | Rejected. It once made lookups wait 0.9 s, since a starved thread may hold a lock. Work rests between steps instead, and clients' threads never take the budget's lock |
| Stop merging for the whole of a burst | Rejected. Each second adds a run. Searching 29 runs' filters was 2.5% of a writers' thread, so by extrapolation 128 cost as much as merging does |
| Let new entries wait 10 to 40 s under any long load | Built first, and measured below. It stayed 22 s behind, where runs have been merged and cost more to read |
| **New entries yield to a burst's first ten seconds only** | Chosen |
| **A backlog of up to 40 s is cut into the usual windows,** with no least rest between slices | Chosen. Peers then share their slices, however far behind each is |

| At 85,000, in turn; at most 0.2 cores stolen | Writes | Lookups | Comparing: cores | Seconds behind at the end |
|---|---|---|--:|--:|
| Before | 15.3 / 1,541, 12.9 / 928, 11.8 / 555 | 5.7 / 1,241, 5.3 / 587, 4.9 / 360 | 1.4 | 65, 8, 50 |
| The budget, as first built | 12.1 / 811, 12.4 / 782, 10.6 / 274 | 5.1 / 414, 5.1 / 558, 4.7 / 170 | 1.2 to 1.3 | 22, 22, 24 |

Every run missed the limits, and the ranges overlap. **So the budget bounds the backlog, and is not shown to raise the number.** A steady load must do all of its merging and comparing in any case.
The last change, which ends the new entries' yielding after ten seconds, has been tested on the model and on a small cluster, and not timed.

## Making the work itself cheaper

`store_fill --millions 21 --rate 170000` runs one store with the main job's entries. These figures are CPU time on a crowded machine.

| For each entry | µs | Where it goes |
|---|--:|---|
| Flushing | 1.38 | A third codes words, an eighth waits for memory, and a ninth sorts |
| Merging | 0.75 | No function has over 11% |
| Applying, without the chain | 0.49 | Mostly adding versions to the tail |
| Comparing, from the runs above | 1.2 | In a small cluster's profile, decoding values was 17% and SHA-256 13% |

**Kept: a scrub checks a filter a block at a time.** Half of a scrub was waiting for one line of a filter after another. It now loads the lines while it reads the block, and checks a stem once.
A first scrub took 0.187, 0.230 and 0.253 µs a version before, and 0.115, 0.133 and 0.133 after, side by side.

| Not built | Why |
|---|---|
| Skip a merge's search for a better dictionary | I had guessed a quarter of merging, from a profile of small merges. In large ones it is about 5% |
| Hash two entries at once | SHA-256 is about a quarter of applying, which is 1.1 of 32 cores. By that estimate it saves under 1%, for hand-written instructions under the chain |
| A quicker digest for the comparison | It would save about 0.2 cores, and a forger could then make changed rows match |

Serving takes 12.7 cores at 85,000 on 10 million prescriptions, and these four together take 4.7. None of them has a single large cost left.
