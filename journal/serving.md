# Serving at saturation

**Problem.** In 0.4.0, lookups wait for seconds while writes saturate, about 7 of 32 cores stay idle, and serving clients is half of the machine's work.

**Result.** The lookups' floor is met. The other two are **missed**, and the ceiling on one machine is *lower* than 0.4.0's.

| 17 nodes and the load on 32 quiet cores | 0.4.0 | Now | Profile-guided | Floor |
|---|---|---|---|---|
| Acknowledged at saturation, in thousands | 159, 170, 170 | 147, 143, 144 | 166, 168, 164 | 1.2 times |
| Lookups answered then, of 10,000 a second | 7,000 to 7,600 | All | All | All |
| Their slowest 1%, ms | 3,111, 2,453, 2,424 | 22, 23, 24 | 22, 22, 24 | 100 |
| µs for each own transaction at 100,000: writes alone | 108 | 93 | | 65% |
| With the lookups | 116 | 115 | | 65% |
| `--careful`, which acknowledged only 97,000 and 89,000 | 140 | 144 | | 65% |

| Median / slowest 1% in ms, one run each | 0.4.0: writes | Lookups | Now: writes | Lookups |
|---|---|---|---|---|
| 27 a second | 1.7 / 2.9 | | 1.7 / 2.7 | |
| 25,000 | 2.9 / 5.6 | 4.2 / 7.9 | 3.3 / 18.7 | 1.6 / 5.2 |
| 100,000 | 6.8 / 13.3 | 10.3 / 20.3 | 9.4 / 38.3 | 3.2 / 10.9 |
| 100,000, with no lookups | 5.5 / 10.4 | | 5.4 / 9.8 | |

"Now" has witnesses, but not the changes of [witness-speed.md](witness-speed.md). Runs took 6 s over a million prescriptions, so they have no large merges.
One build of the load tool drove all. No answer was wrong.

```sh
scripts/benchmark --rates 100000 serving
python3 experiments/saturation/threads.py target/release/daybook server=OLD_BINARY rate=300000
```

## The idle cores

They are the machine's doing. With no Daybook running, `experiments/saturation/sleepers.py` gave:

| Processes | Work, then sleep, µs | Cores running | Idle | Waiting to run |
|--:|---|--:|--:|--:|
| 32 | Never sleep | 31.9 | 0 | 0 |
| 60 | 2,000, 2,000 | 25.6 | 6.2 | 7.8 |
| 60 | 200, 200 | 23.9 | 7.4 | 8.0 |
| 100 | 100, 200 | 25.2 | 5.7 | 21.2 |

So any load whose threads sleep gets about 26 cores there, as every saturated cluster did. The kernel is started with `sched_vcpu_pack=15`, which by its name
packs woken threads onto busy virtual cores. That is a guess: the setting was left alone.

**The roofline.** 1.2 times 0.4.0 on 26 cores allows 127 µs a transaction, for everything.

| µs a transaction at saturation | 0.4.0 | Now | Guided |
|---|--:|--:|--:|
| Writers' threads | With the next | 61 | 45 |
| Links and lookups | 79 | 28 | 22 |
| Applying, flushing and comparing, twelve times | 33 | 33 | 33 |
| Log replicas' sockets and witnesses | 12 | 23 | 20 |
| Load tool | 21 | 22 | 22 |
| Everything | 156 | 180 | 153 |

Witnesses cost more than the changes below save. At 100,000, a lookup adds about 220 µs to its projection, against 80 in 0.4.0, which also left a quarter of them unanswered at saturation.

## Writers leave the links' thread first

`up` gives each of twelve projections two threads. Both had writers, and readers got their own only from three up. Now the writers move out, and the readers stay with
the links, where their records leave and the witnesses' answers arrive. The price is that two threads leave only one for writers, and at saturation it runs or waits to run 90% of the time.

| Saturated, before the last two changes of the next section | Thousands a second | Lookups, ms |
|---|---|---|
| One thread for writers (**kept**) | 136, 138, 140 | 6 / 21 to 24 |
| Two | 124, 133 | 10 / 38 |
| One for writers, readers and links | 145 | 15 / 35 |
| Stretches up to 480 KiB applied where they arrive | 139 | 7 / 24 |
| Twice the leader's gap | 137 | 6 / 21 |
| Idle priority for the store's chores, and writers as batch work | 141 | 6 / 29 |
| No comparing | 143 | 6 / 21 |
| Links nap for 0.5 ms before they sleep | 139 | 7 / 16 |
| For 0.3 ms, and writers for 0.7 | 138 | 6 / 17 |
| Data folders in memory | 159 | 5 / 16 |

One thread for all is too near the 20 ms at which 200 auditors fall behind. Naps are worth another look below saturation: at 80,000 the second kind took 18.4 cores against 22.3,
and the lookups' 1% from 19.5 to 7.7 ms, but the median write from 6 to 11. That is one run.

A thread's busy time includes its waits for a core. By that measure the readers were given a thread of their own on a full machine, which only added wakes. They now go by processor time.

## Waiting for memory

**Wrong guess:** that the instructions matter, or their cache. One saturated thread took 41 µs a transaction with 40 connections, and 50 with 250. The profile's hottest instructions were
nearly all the first touch of something that belongs to the connection.

These are projections of one cluster side by side, with 250 writers and 12,000 writes a second each, on four cores of a busy machine. Identical settings differed by up to 3%.

| Change | Serving's CPU time | Runs | Kept |
|---|---|--:|---|
| Each serving thread reuses the blocks that it freed last | 1 to 5% less | 4 | Yes |
| A connection and its future are prefetched at each turn | 1 to 3% less | 4 | Yes |
| Both, on one thread; on two | 4 to 12% less; 10 and 12% | 5; 2 | |
| Its buffers, statements and caller are prefetched too | 3 to 9% less | 4 | Yes |
| A proposal is encoded by the thread that made it; 4 MiB of blocks are kept, not one; a run is prefetched after its verdict | 5 and 6% less together, on two threads | 2 | Yes |
| Yielding before each send, so that the sends run together; after each read too | 1% and 5% *more* | 1 | No |
| Writers nap for 0.4 to 2 ms | Within 2% | 4 | No |

Together that was 17 and 23% there, but only 14% against 0.4.0 in the full cluster. [request-cost.md](request-cost.md#options) had rejected the first two, each by itself.

Comparing a portal's name with a literal `""` took 1.2% of the profile, all in `memcmp`. That literal's address is not mapped, and the likely cause is the masked load from it.

## The profile-guided build

It gives 15% more at saturation, and takes a quarter off the writers' threads. `scripts/release` now ships it, in about six minutes on 32 cores; CI does not build it.
Its load has reports, an export and an import too, but their speed in that build was not measured.

## Not built

- **Freeing a transaction before it waits.** Most of the leader's refusals need the run. By the profile, it would save about 3% beyond the changes above.
- **Cheaper flushing and comparing.** No comparing at all gains 4%. A flush's profile has no part above a quarter, and that one is already tuned.
- **Fewer messages for a witnessed read.** I put them at 3.5 of the 26 cores. [Measured](gathering.md), they take about 2.
- **Lookups first within one thread.** One thread for all was the cheapest, and a scheduler of its own could keep the lookups out of its queue.
