# The slowest 1%

**Problem.** The ceiling had risen by a third, and the number not at all ([bottlenecks.md](bottlenecks.md)). So this time every run
was an open loop at 120,000 to 150,000 a second, and the question was where the slowest requests had waited.

## Method

Five log replicas and twelve projections of 4 cores, and four or five load machines of 8. An experimental build timed each stage in
each node, and its load tool kept each request's host and load machine. Its settings changed every second by the clock, in a cycle, so each row
of a table is four to seven seconds spread through **one run**. Compare only within a table. Waits are in ms, as median / slowest 10% / slowest 1%.

Rows that should have been the same differed by about a fifth in their slowest 1%. Short turns also mislead in two ways. Work that is paused in one
turn spoils the next. And a cycle of six seconds meets a seal every three in the same turns.

## Where they wait

| At 150,000 a second | |
|---|---|
| A write, as the client saw it | 13.3 / 20.9 / 37.7 |
| In one projection | 9.0 / 13.1 / 20.9 |
| Of that, until its proposal leaves | 0.8 / 1.9 / 2.9 |
| And then until the leader's word | 7.3 / 10.9 / 18.7 |
| Of that, from closing a batch to committing it | 3.0 / 4.9 / 8.9 |
| Of that, in a follower | 0.4 / 0.8 / 1.4 |
| A lookup other than a history, as the client saw it | 4.5 / 8.9 / 19.4 |
| In that projection | 0.8 / 1.9 / 6.0 |
| A ping to that projection: from the leader; from a load machine | 1.9 / 3.0 / 4.7; 3.0 / 5.9 / 11.7 |

The log is not the place. The slowest requests belong to the three or four projections whose hosts are busiest: in one run, the lookups' 1% was
5.9 on the best and 23 on the worst. Those machines are 70 to 80% busy, and Daybook's threads wait for a core longer than they run.

## What helped

**Histories.** A fresh read now takes one round trip inside the cluster. At 110,000 a second their median fell from 10.6 ms in 0.2.0 to 5.8, and the share over
10 ms from 58% to 12%. In quieter runs it was 8.9 against 5.2. They no longer use up the lookups' allowance.

**Readers have their own thread.** A lookup passed twice through a thread that answers writes in bursts: on arriving, and after its record's sync.

| At 130,000; each figure is one turn | Lookups | Writes |
|---|---|---|
| Two threads for all clients | 2.8 / 5.9 / 13.5; 2.8 / 5.8 / 13.0 | 9.5 / 13.7 / 21.2; 9.4 / 13.4 / 21.0 |
| **And one for readers** (`55a6ce5`) | 2.5 / 4.6 / 9.3; 2.5 / 4.4 / 8.9 | 10.1 / 16.6 / 116, with a stall; 9.2 / 13.1 / 21.1 |
| That, and it syncs the records itself | 2.5 / 4.4 / 8.6; 2.4 / 4.3 / 8.3 | 9.1 / 13.0 / 23.0; 9.7 / 14.0 / 21.1 |
| One for readers, and writers share the links' thread | 2.5 / 4.5 / 9.1 | 10.1 / 14.9 / 23.4 |

The third row was not kept. A disk that hung would hold every reader, where now they turn to the log after 10 ms. The last row is why threads are
added at half busy and not at 60%.

**A flush is spread out** (`1f1e6ac`). It took a whole core for a fifth of each second. Pausing all background work showed what there was to gain: the lookups'
1% went from 14.5 to 11.8, and the writes' from 24.6 to 19.3.

| At 150,000; each figure is one turn | Lookup 1% |
|---|---|
| As it was | 17.3; 17.3 |
| The comparison of rows held to a quarter of its share | 18.7; 19.0 |
| That, and a flush takes a third of a core, in steps of 512 versions | 14.0; 14.3; 14.9 |

So the comparison keeps its share, though it takes 12% of a core.

**Sealing keeps pace with the appends** (`f58749e`). The evidence is thin. Four turns with it had a write 1% of 29 to 33, and three without had 32, 37 and 145. The medians of
the seconds' own figures were the same. It stays because the shorter batches below are more often compressed again, which would be a burst of half a second.

**Batches.**

| At 140,000 | Writes |
|---|---|
| The leader's gap 1 ms; proposals leave at a third of those out | 12.0 / 18.9 / 28.0 |
| **A gap of 0.5 ms** | 11.3 / 17.0 / 26.6 |
| A gap of 2 ms | 11.8 / 18.3 / 28.2 |
| Proposals leave at an eighth, or after 0.5 ms | 14.3 / 27.2 / 47.0 |
| Every stage of the leader inline | 13.1 / 21.0 / 65.9 |
| Our sockets use `cubic` | 12.4 / 21.4 / 39.4 |

In another run, at 130,000, a gap of 0.25 ms gave 10.9 / 17.9 / 27.3 against 10.4 / 18.0 / 31.7, and proposals at a half gave 10.3 / 16.8 / 26.6. So neither gap could be deleted:
each is what keeps a tunnel from filling with small packets. Leaving the core's steps to its own thread from a fifth of the time, and not a half, cost nothing
(10.1 / 17.4 / 29.2), and unloads the busiest thread. Frames are now shorter, so sealing copies them from 8 KiB and not 16. By the table in [batches.md](batches.md), that gives up about 10% of the space where it was 7%.

## What did not

| At 130,000 | Lookups | Writes |
|---|---|---|
| As it was | 3.1 / 6.8 / 14.5 | 9.2 / 15.1 / 24.6 |
| Records of reads are not synced at all | 2.8 / 5.9 / 13.5 | 9.0 / 13.9 / 22.0 |
| 1.5 ms between those syncs | 4.4 / 8.6 / 16.7 | 9.4 / 15.2 / 24.8 |
| The load tool sends on a beat of 0.4 ms | 3.3 / 7.2 / 16.8 | 9.1 / 14.4 / 24.9 |

| At 130,000, another run | Lookups | Writes |
|---|---|---|
| As it was | 3.1 / 5.9 / 11.8 | 8.7 / 12.4 / 18.5 |
| Background threads at idle priority | 3.1 / 5.9 / 11.7 | 8.8 / 13.3 / 24.5 |
| With slices of 50 ms, so that any other preempts them | 3.1 / 6.1 / 14.2 | 8.9 / 14.0 / 24.3 |
| That, and slices of 0.2 ms for the syncs and the links | 3.0 / 5.9 / 12.6 | 8.7 / 13.8 / 23.7 |

**Wrong guess:** that the synced record was what made lookups slower than 0.2.0's at the 1%. It is worth about 0.3 ms at the median and 1 ms there. The queue that it sent them through a second time was worth four.

## What was the machines

| Seen | What was done |
|---|---|
| A load machine's tunnel is one thread, and 82% busy at 40,000 requests a second | Each helper is given three projections, which took about 0.8 ms off a lookup and 1 ms off a write. Four more machines of 2 cores were tried, but their hosts took 26% of their time, and their lookups' 1% was 25 to 32 |
| Cached pages of the stores are dropped and read again, with 13 GB free | Stores are read through once after a start |
| Single machines stop for 40 to 70 ms about every 2.4 s, for a while after processes end, with either build | Probably freed memory going back to the host. Runs warm up for longer |

## The experimental build

It is `experiments/live-settings/tails.patch` applied to `75946d4`. The settings are pairs as in [stages.md](stages.md), with commas between the turns.

| Settings | Change |
|---|---|
| 0, 1, 2 | Proposals: batches out; the longest gap in µs. The leader's gap in µs |
| 3, 4, 5, 8 | Inline: bytes to compress; µs of each tick. Congestion control. Bytes applied in place |
| 9, 10, 29 | The read log: no sync; µs between syncs; the readers' thread syncs |
| 11, 12, 18, 21 to 24 | Background work: pauses, shares, turns and the pace of sealing |
| 13, 15 to 17 | Priorities and slices |
| 20; 26, 27 | The load tool's beat; a thread for readers, and the count for writers |
