# Performance

[Benchmarking](../../docs/benchmark.md) describes the load, and defines *the number*: the most transactions a
second held for a minute with the slowest 1% of writes within 25 ms and of lookups within 10 ms, every
projection within a second, and nothing failed or wrong. No answer was wrong in any run on these pages.

`baseline` is commit `3d855d3`, the first that did the main job from start to finish. It has no read
log, Merkle tree or comparison of rows. Later versions are measured against it.

| Page | Has |
|---|---|
| This one | Each floor and target, and the number on one machine |
| [Separate machines](separate-machines.md) | The number beside 0.2.0's, other loads, and what a transaction costs |
| [One failing machine](failures.md) | Waits while a machine is dead, silent, slow or coming back |
| [Recovery](recovery.md) | How long an emptied or lagging node takes to be current |
| [Short experiments](experiments.md) | Lookups for each core, `baseline`, and the careful transaction, on one machine |
| [A large history](history.md) | Short reads, restore, a rolling upgrade, and ten billion versions |
| [Seven years](../../docs/performance/seven-years.md) | A cluster past position 1,204,557,310, with archives, snapshots and trimming |
| [Standard pgbench](pgbench.md) | Its rate beside PostgreSQL with a synchronous standby |
| [Busy rows and long work](contention.md) | Locks beside PostgreSQL, and reports and new constraints beside the main job |
| [Auditing](auditing.md) | The auditor's 13 questions, `COPY`, files and the read log |

## What the fixes of 0.4.0 cost

The other figures on these pages are from 0.3.0 or earlier. These are from 5 + 12 processes and their load on one machine of 32 cores (AMD EPYC), with a
million prescriptions: `scripts/benchmark --rates '25000 300000' --seconds 15 ladder`, at default settings. Each cell has the median of three runs, then the range.
Waits are in ms. The two builds ran in turn. No request failed, and no answer was wrong.

| Offered | Figure | 0.3.0 (`28f26ee`) | 0.4.0 (`13fd664`) |
|---|---|--:|--:|
| 25,000 writes and 10,000 lookups a second | Write, median | 3.25 (3.12 to 3.32) | 3.23 (3.2 to 3.32) |
| | Write, slowest 1% | 7.75 (7.47 to 8.93) | 6.84 (6.67 to 7.39) |
| | Lookup, median | 1.08 (1.02 to 1.09) | 4.73 (4.66 to 4.87) |
| | Lookup, slowest 1% | 4.14 (3.88 to 4.63) | 9.53 (9.33 to 10.6) |
| | Runs within the limits | 3 of 3 | **2 of 3** |
| 300,000 writes a second | Acknowledged a second | 145,432 (143,153 to 153,922) | 147,271 (136,818 to 153,053) |
| | Lookup, median | 9.21 (9.13 to 9.89) | **3,903** (3,600 to 4,283) |
| | Answers checked | 170,861 (170,861 to 170,865) | 126,138 (118,818 to 130,450) |

A lookup now waits for [its record](../../docs/read-log.md#modes) to commit. So the slowest 1% are close to their limit of 10 ms at the brief's load, and when writes
saturate the cluster, lookups queue behind them. On a much busier host, an earlier build of 0.4.0 missed that limit in all three runs, and 0.3.0 in one.

## Floors and targets

These are for speed, on [separate machines](separate-machines.md) unless said. Those for [a failing machine](failures.md),
[recovery](recovery.md) and [a large history](history.md) are on their own pages.

| What | Floor | Target | Measured |
|---|---|---|---|
| The number | 1.5 times 0.2.0 | Twice, and 300,000 | 135,000, where 0.2.0 held 115,000: **missed** |
| The same limits for five minutes | 80% of the number | 95% | 86%: floor met, target not run |
| The number on one machine | 0.2.0's | 1.5 times that | 80,000 in two turns of three. 0.2.0 missed at 100,000, and was not run lower: [**not shown**](#one-machine) |
| A request id, a reason and a foreign key | 70% of the number | 85% | At 70%, write 1% 29.5 and lookup 1% 12.6: **missed** |
| Exponent 1.01 | 80% | 95% | 86%: floor met, target not shown |
| One row | No errors, and 90% of 0.2.0 | The number | [264,632 with no errors](separate-machines.md#one-row), 113% of 0.2.0: met |
| A log replica's busiest thread | Half of 0.2.0 | 1.5 µs | 2.2 µs against 3.9: **missed** |
| Median write at 27 and at 25,000 | 0.2.0's | Three round trips, a sync and 0.5 ms | 6.0 and 7.1 ms, against 4.8 and 5.3: **missed** |
| Idle, then 25,000 | 25 ms | 10 ms | 14.7 ms: floor met, target **missed** |
| Lookups for each core, on one machine | Twice PostgreSQL | Four times | [2.8, 2.6 and 2.6 times](experiments.md): floor met, target **missed** |
| Lookups on 12 projections | Eight times one | Eleven times | 7.2, with five load machines: **missed** |
| Memory | 4 GiB a node | 1 GiB a log replica, 2 GiB a projection | 673 and 1,480 MiB: met |

## One machine

All 17 nodes and the load on a 32-core AMD EPYC virtual machine with one disk. On such a machine a synced 4 kB write took 0.13 ms in a loop
and 0.46 ms after a rest. This build (`561f94b`) took turns with 0.2.0, and its `daybook bench` drove both. Each turn was a new
cluster with 10 million prescriptions, and tried a lower rate if it missed. Waits are in ms. No request failed.

```sh
scripts/benchmark --server FILE --preload 10000000 --seconds 60 --flags '--warmup 5' --rates '120000 100000 80000' first-met
```

**This build held 80,000 a second in two turns of three. The floor, 0.2.0's number, is not shown to hold:** 0.2.0 missed at 100,000 in all three turns,
and was not tried lower. The target is **missed**. Every minute is listed, in order.

| Turn | A second | Write median | Write 1% | Lookup median | Lookup 1% | Limits |
|---|--:|--:|--:|--:|--:|---|
| 0.2.0 | 140,000 | 12.3 | 4,002 | 1.6 | 14.1 | **Missed** |
| | 120,000 | 7.9 | 446 | 1.3 | 8.6 | **Missed** |
| | 100,000 | 6.3 | 241 | 1.1 | 5.1 | **Missed** |
| This build | 120,000 | 12.3 | 1,228 | 6.0 | 420 | **Missed** |
| | 100,000 | 8.1 | 499 | 4.2 | 515 | **Missed** |
| | 80,000 | 5.9 | 11.8 | 3.3 | 8.5 | Met |
| 0.2.0 | 140,000 | 12.1 | 1,088 | 1.8 | 13.3 | **Missed** |
| | 120,000 | 11.1 | 2,502 | 1.4 | 11.7 | **Missed** |
| | 100,000 | 6.8 | 881 | 1.1 | 7.3 | **Missed** |
| This build | 120,000 | 9.8 | 1,306 | 4.6 | 931 | **Missed** |
| | 100,000 | 8.0 | 15.4 | 4.1 | 10.2 | **Missed** |
| | 80,000 | 6.4 | 12.7 | 3.6 | 9.0 | Met |
| 0.2.0 | 140,000 | 9.8 | 1,717 | 1.5 | 10.5 | **Missed** |
| | 120,000 | 9.3 | 1,938 | 1.3 | 10.8 | **Missed** |
| | 100,000 | 6.4 | 293 | 1.1 | 5.6 | **Missed** |
| This build | 120,000 | 10.9 | 31.7 | 5.0 | 18.4 | **Missed** |
| | 100,000 | 143 | 2,711 | 10.5 | 1,981 | **Missed** |
| | 80,000 | 6.0 | 50.5 | 3.4 | 140 | **Missed** |

Most minutes of both builds had stalls of 0.2 to 4 s, though the host took under 0.4% of the cores' time. The shared disk is the likely cause, since 0.2.0's
lookups, which sync nothing, did not stall. It was not traced.

Between stalls, lookups limit this build. Each waits for its [record](../../docs/read-log.md) to be synced, and here twelve projections and five logs share the disk.
In runs of a few seconds, 0.2.0 met the limits at 130,000, and this build's lookups did so only [without that sync](../fresh-reads.md#on-one-machine-the-sync-is-the-limit).

Peak memory was 493 MiB for a log replica and 1,042 MiB for a projection, against 0.2.0's 317 and 832.
