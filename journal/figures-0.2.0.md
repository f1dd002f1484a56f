# The figures of 0.2.0

Superseded by [performance.md](figures-0.3.0/README.md). *Current* here is `abe95f0`, and the floors and targets are those of that release.

## Floors and targets

| What | Floor | Target | One machine | Separate machines |
|---|---|---|---|---|
| The number | Twice PostgreSQL; 25,000 apart | 250,000; or 100,000 apart, and ten times PostgreSQL | Floor met, target **missed** | Met |
| One log replica down, and a projection rebuilding | 25,000 | 80% of the number | Met, with one rebuild in the minute | Rebuilding throughout: floor **missed** once in three, target **missed** |
| Exponent 1.01 | 25,000 | 80% of the number | Met | Met |
| One busy row | No errors | 20,000 | Met | Met |
| Leader killed | 1 s | 0.3 s | Met | Met |
| Leader paused, cut off or without power | 2 s | 1 s | Met, for a pause | Met |
| Median write at 27 a second | No batch timer | Four round trips, a sync and 0.3 ms | Floor met, target **missed** | Met |
| Idle, then 25,000 | No errors | 50 ms | Met | Met |
| Lookups for each core | PostgreSQL's | Three times that | Floor met, target **missed** | Met |
| Lookups on 12 projections | Eight times one | Eleven times | Floor met, target **missed** | Floor **missed** |
| Memory | 4 GiB a node | 1 GiB a log replica, 2 GiB a projection | Met | Met |

## Separate machines

Commit `abe95f0`, `baseline` and PostgreSQL 18 in one sitting, with 10 million prescriptions preloaded. Waits are in ms,
and "1%" is the slowest 1%. No request failed with an error, and no answer was wrong in any run on this page.

### The machines

| | |
|---|---|
| Five log replicas, twelve projections | AMD EPYC virtual machines with 4 cores and 16 GiB |
| Six load machines, and PostgreSQL's primary | The same, with 8 cores and 32 GiB. Its four standbys had projections' machines to themselves |
| Round trip, idle | Median 0.9 to 2.0 ms over 18 pairs. The network is a tunnel that uses the machines' own cores, with 60 kB packets |
| A synced 4 kB write | 0.08 to 0.15 ms for the number, exponent 0 and little memory. The other runs used disks that can lose power: 0.15 to 0.31 ms |

The hosts are shared, so speed varies: the five log machines hashed 475 to 677 MB a second.

```sh
export MIMALLOC_PURGE_DELAY=-1    # for the load tool only: see the note under the next table
daybook bench --url-file admin.url --lead HOST:7000 --helpers 5 --rate 140000 --warmup 15
daybook bench --url-file admin.url --join HOST:7000    # on the other five
```

Warm-ups before a full minute were 6 to 15 s.

### The number

**140,000 a second**, met in three minutes of four; every minute at 160,000 or more missed. That is 14 times PostgreSQL's
10,000 and 3.5 times `baseline`'s 40,000. The floor (25,000, and twice PostgreSQL) and the target (100,000, and ten
times) are **met**. Every minute is listed, in the order taken. Each build was stopped while the other ran.

| Build | A second | Write median | Write 1% | Lookup 1% | Longest lag | Limits |
|---|--:|--:|--:|--:|--:|---|
| Current †‡ | 200,000 | 11.9 | 630 | 8.9 | 129 | **Missed** |
| Current †‡ | 180,000 | 14.8 | 195 | 9.3 | 106 | **Missed** |
| `baseline` †‡ | 80,000 | 7.4 | 39.0 | 6.3 | 156 | **Missed** |
| Current †‡ | 160,000 | 9.4 | 33.6 | 7.9 | 97 | **Missed** |
| `baseline` †‡ | 60,000 | 7.4 | 40.0 | 5.9 | 130 | **Missed** |
| Current ‡ | 160,000 | 9.5 | 56.3 | 7.2 | 67 | **Missed** |
| `baseline` ‡ | 40,000 | 6.8 | 28.7 | 5.7 | 89 | **Missed** |
| Current ‡ | 140,000 | 9.6 | 33.0 | 7.4 | 112 | **Missed** |
| `baseline` ‡ | 25,000 | 4.6 | 10.1 | 4.0 | 43 | Met |
| Current, loaded afresh | 140,000 | 8.2 | 15.2 | 6.8 | 91 | Met |
| `baseline` | 60,000 | 6.8 | 27.0 | 6.0 | 125 | **Missed** |
| Current | 160,000 | 12.2 | 171 | 8.6 | 73 | **Missed** |
| `baseline` | 40,000 | 6.2 | 18.1 | 5.2 | 87 | Met |
| Current | 140,000 | 8.7 | 17.8 | 8.0 | 77 | Met |
| `baseline` | 40,000 | 6.5 | 17.0 | 5.6 | 39 | Met |
| Current | 140,000 | 8.4 | 15.1 | 6.5 | 66 | Met |

† The load tool ran without `MIMALLOC_PURGE_DELAY=-1`. It then frees gigabytes 30 s after it has read its model, and
its machine stalls for 90 ms every 2 s while it hands them back to the host.
‡ A fault test was running on 18 other virtual machines, which may have shared hosts with these.

The leader's main thread is the likely limit: it took 72% of a core at 140,000. The leader's process used 0.71 to 0.75
cores in the minutes that met the limits, all with one machine leading, and 0.90 to 1.09 in those that missed.

#### PostgreSQL

Measured just before Daybook: `scripts/postgres-peer`, with `max_wal_size=10GB` to fit the disk, driven by the tool of commit `18ad071`. In short probes
a free pool of 256 connections did better than 64, 128 or 512, and at most 13,540 a second were acknowledged.

| A second | Exponent | Write 1% in each minute | Lookup 1% | Limits |
|--:|--:|---|---|---|
| 10,000 | 0.8 | 14.6, 11.9, 46.4 | 2.8 to 2.9 | Met twice in three |
| 11,000 | 0.8 | 11,799 (probably a checkpoint), 32.7, 48.6 | 2.7 to 2.9 | Missed |
| 12,000 | 0.8 | 25.9 | 2.8 | Missed |
| 4,500 | 1.01 | 17.3, 16.9, 14.6 | 2.5 to 2.7 | Met. A 6 s probe at 5,500 missed |

![The slowest 1% of writes in each minute above, at exponent 0.8](plots/wait-against-load.svg)

### One log replica down, and a projection rebuilding

A follower is down throughout. One projection is killed and its disk emptied 1 s into the minute, and again whenever it has
served for 3 s. A rebuild of 1.1 to 3.1 GB took 4 to 56 s. Every request was acknowledged, and lag was at most 90 ms.

| A second | Write 1% in each minute | Lookup 1% | Verdict |
|--:|---|---|---|
| 25,000 | 42.8, 8.7, 9.4 | 4.1, 3.9, 3.8 | The floor: **missed once**, met twice |
| 112,000 | 71.9, 214, 31.0 | 5.8, 6.1, 5.7 | The target, 80% of the number: **missed** |

The slow seconds are mostly the last one or two of a rebuild, when the projection catches up from the log. Writes on every host then wait up to 0.4 s.

### Other loads

| Load | Three runs | Floor | Target |
|---|---|---|---|
| Exponent 1.01, a minute at 112,000: write 1% | 12.0, 12.8, 11.4 (lookups 5.1 to 5.7) | 25,000: met | 80% of the number: met |
| Exponent 0, likewise, **one run** | 14.8 (lookups 6.4) | | Within the limits |
| One row, 3,000 connections, 4 s: a second | 249,596, 218,878, 231,270 | No errors: met | 20,000: met |
| The same in a pipelined `BEGIN` | 209,770, 205,325, 228,740 | No errors: met | 20,000: met |
| The same with four round trips | 101,356, 101,190, 99,225 | No errors: met | 20,000: met |
| 27 a second, 15 s: median write | 5.9, 5.4, 5.7 | No batch timer: met | 7.3 to 7.7: met |
| Idle, then 25,000: write 1% of the first second | 12.0, 17.6, 12.0 | No errors: met | 50: met |

The target at 27 a second is four round trips, a sync and 0.3 ms, taking that run's median lookup (1.7 to 1.8 ms) as a
round trip. With the median bare round trip, 1.5 ms, it is 6.5, and also met.

### More history than memory

Each projection held 109 million versions in 5.2 GB. A file in a memory-backed file system took 13,300 MiB of its machine, which left
2,762 MiB for the system, the projection and the page cache together. One minute at 25,000 a second **met** the limits: write median 5.4,
write 1% 8.8, lookup 1% 4.4. Each projection read 28 MB a second from its virtual disk, which the host may have cached.

### A client's longest wait when the leader fails

25,000 a second. No client saw an error.

| The leader is | Longest write, each time | Floor | Target |
|---|---|---|---|
| Killed, and started again after 6 s | 139, 189, 281 | 1,000: met | 300: met |
| Paused for 5 s | 681, 668, 711 | 2,000: met | 1,000: met |
| Cut off for 4 s | 650, 645, 705 | 2,000: met | 1,000: met |
| Without power, and started again after 3 s | 603, 637, 625 | 2,000: met | 1,000: met |
| On a disk capped at 20 operations a second for 15 s (once) | 25, and no election | | |

Kills and pauses had a run of 20 s each. The last three rows are faults of one run of 150 s, drawn below: cuts at 13, 30 and 48 s, power losses at 65, 77 and 88 s, and
the slow disk from 103 s. The smaller peak after a cut or a power loss is the old leader catching up. It was also the longest wait in the two kills examined.

![Wait over time through seven faults of the leader](plots/leader-faults.svg)

### Lookups

`bench lookups --projections 1,3,6,12 --auditors 2448 --threads 2 --seconds 4`, three times, with 28 more load machines of 2 cores.
A core is a second of the server's own CPU time.

| Hosts | Lookups a second | Times one | For each core |
|---|---|---|---|
| 1 projection | 106,840, 86,743, 103,648 | | 57,500, 47,900, 54,600 |
| 3 | 266,592, 257,019, 263,888 | 2.5, 3.0, 2.5 | 52,500 to 58,500 |
| 6 | 445,205, 444,134, 416,070 | 4.2, 5.1, 4.0 | 51,600 to 57,900 |
| 12 | 615,432, 622,190, 590,026 | 5.8, 7.2, 5.7 | 46,700 to 53,100 |
| 1 PostgreSQL standby, 240 connections, 8 s | 31,142, 23,688, 25,499 | | 10,700, 8,600, 9,000 |

For each core, Daybook does at least 4.4 times PostgreSQL's best, so the target of three is **met**. PostgreSQL read 21 to 67 MB a second
from its disk, and Daybook under 3. The floor of eight times one on twelve projections is **missed**. One projection's machine was full, but each of twelve
was 55 to 58% busy. With three times the connections, once, twelve gave 854,706 and one only 64,446. That is 13 times an overloaded
projection, but just 8.0 times the best single figure, so the target of eleven is **missed** too.

### What a transaction costs

The three minutes that met the limits at 140,000 a second, with the auditors' queries included. Bytes include TCP/IP
headers. CPU is the process's own; the whole machine, tunnel included, used about twice as much on the leader and on a projection.
Peak memory is the highest resident size sampled in any of the current build's runs.

| Each | CPU, µs | Bytes in | Bytes out | Packets in | Packets out | Peak memory, MiB | Its target |
|---|--:|--:|--:|--:|--:|--:|---|
| Leader | 5.1 to 5.4 | 279 | 679 to 724 | 0.11 | 0.10 | 492 | 1,024: met |
| Follower | 4.5 to 4.9 | 146 | 398 to 413 | 0.016 | 0.018 | The same | |
| Projection | 6.4 to 7.1 | 168 | 38 | 0.099 | 0.099 | 1,725 | 2,048: met |
| `baseline`'s leader, at 40,000 | 16 | 377 | 1,118 | 1.3 | 0.64 | | |
| PostgreSQL's primary, at 10,000 | 353 | 500 | 4,022 | 3.2 | 2.4 | | |


## One machine

All 17 nodes and the load on an otherwise idle 32-core AMD EPYC virtual machine with 125 GiB and one disk. A synced 4 kB
write takes 0.10 ms in a loop and 0.56 ms after a rest. The disk slows to 600 MB a second after a burst of about 22 GB,
so each run rests after its preload. Waits are in ms. No request failed.

Each row below is a new cluster with 10 million prescriptions. The current build is `abe95f0`, and its `daybook bench` drove both.

```sh
printf '#!/bin/sh\nMIMALLOC_PURGE_DELAY=-1 exec daybook "$@"\n' >tool && chmod +x tool
scripts/benchmark --tool ./tool --server daybook --preload 10000000 --seconds 60 --rest 30 \
    --flags '--warmup 10' --rates 140000 first-met
```

### The number

**140,000 a second**, met in three minutes of three. Every minute at 160,000 or more missed. The floor of twice PostgreSQL is
met, and the target of 250,000 is **missed**: [the journal](speed.md) has the profile and the designs tried.
Every minute is listed, in the order taken.

| Build | A second | Write median | Write 1% | Lookup 1% | Longest lag | Limits |
|---|--:|--:|--:|--:|--:|---|
| Current †, after a warm-up of only 3 s | 190,000 | 7.5 | 282 | 7.3 | 34 | **Missed** |
| Current † | 190,000 | 7.5 | 31.1 | 7.0 | 40 | **Missed** |
| `baseline` † | 80,000 | 2.0 | 285 | 11.1 | 53 | **Missed** |
| Current † | 180,000 | 7.7 | 28.4 | 7.2 | 48 | **Missed** |
| `baseline` † | 50,000 | 1.2 | 1,132 | 6.1 | 70 | **Missed** |
| Current † | 180,000 | 9.2 | 49.3 | 10.2 | 58 | **Missed** |
| Current † | 160,000 | 8.0 | 26.8 | 7.1 | 34 | **Missed** |
| `baseline` † | 25,000 | 1.4 | 127 | 1.6 | 17 | **Missed** |
| Current † | 160,000 | 7.6 | 27.3 | 6.9 | 41 | **Missed** |
| Current | 140,000 | 6.5 | 13.9 | 4.1 | 33 | Met |
| Current | 140,000 | 6.3 | 13.4 | 3.9 | 49 | Met |
| Current | 175,000 | 8.3 | 31.6 | 9.8 | 35 | **Missed** |
| Current | 140,000 | 6.8 | 17.2 | 4.5 | 33 | Met |
| `baseline` | 25,000 | 1.4 | 169 | 1.5 | 32 | **Missed** |

† The load tool ran [without `MIMALLOC_PURGE_DELAY=-1`](../docs/benchmark.md), and the rest was 30 to 50 s.

`baseline` has no number here: it missed even at 25,000, in spells of seconds when writes waited and lookups did not.
Its median write is much quicker than the current build's, though at lower rates. Peak memory was at most
333 MiB for a log replica and 776 MiB for a projection.

PostgreSQL 18 ran in the same sitting with a tenth of the data, which favours it (`--server postgres --preload 1000000 --peer
'--set max_wal_size=8GB'`, and a warm-up of 3 s). In 6 s probes it acknowledged at most 20,464 a second with a pool of 64, and 22,437 with 128. With 128, its slowest 1% of writes
waited 1,448 in a minute at 20,000, and 134, 135 and 101 in three at 17,000. So its number is below 17,000, and 140,000 is 6.2 times
its highest rate.

### At 80% of the number

A minute at 112,000 a second, with `--rest 20`. All met the limits.

| Load | Write 1% | Lookup 1% |
|---|---|---|
| Exponent 1.01 (`--flags '--warmup 10 --zipf 1.01' ladder`) | 10.3, 10.1, 9.2 | 2.8, 2.9, 2.6 |
| Exponent 0, **one run** | 11.6 | 3.1 |
| A log replica down, and a projection emptied once (`degraded`) | 12.0, 10.8, 11.3 | 3.1, 2.9, 3.1 |

The rebuild, of 1.2 GB, took only 1.9 to 2.6 s of the minute. A fourth `degraded` run also met the limits, but is left out
because its rebuild fell in the warm-up.

### Recovery from overload

One run of `scripts/benchmark --rates 140000 --seconds 12 overload`. Offered 280,000 a second, the cluster acknowledged 228,281, with no election
and at most 681 MiB a node. It was back within the limits 3 s after the load fell to 70,000.

## Short experiments on one machine

All 17 nodes and the load ran on an otherwise idle 32-core AMD EPYC virtual machine with 125 GiB and one disk. The current
build is `abe95f0`, and took turns with `baseline` (`3d855d3`). The current `daybook bench` drove both. Each cell has all three
runs, in order. Waits are in ms. No request failed and no answer was wrong.

### Quiet, faults and busy rows

One million prescriptions, and 25,000 writes and 10,000 lookups a second for 5 s, unless said.

```sh
scripts/benchmark --seconds 5 sync idle jump kill-leader pause-leader pause-feeder lose-projection \
    reconnect catch-up bytes rebuild busy-share busy-row    # add --server FILE for baseline
```

| Quiet | Current | `baseline` | Target |
|---|---|---|---|
| A synced 4 kB write, in a loop | 0.15, 0.16, 0.12 | 0.12, 0.13, 0.16 | |
| The same, 27 a second | 0.48, 0.43, 0.36 | 0.48, 0.40, 0.44 | |
| Median lookup, taken as the round trip | 0.23, 0.20, 0.20 | 0.24, 0.17, 0.20 | |
| Median write at 27 a second, 15 s | 1.57, 1.56, 1.50 | 1.89, 1.55, 1.71 | No batch timer: met. Four round trips, a sync and 0.3 are 1.37, 1.26, 1.22: **missed** |
| Idle, then 25,000: slowest 1% of the first second | 5.7, 5.7, 5.3 | 4.5, 4.2, 5.4 | 50: met |

With the slower of the two syncs, the write's target is 1.70, 1.53 and 1.46, and still missed twice.
[The journal](quiet-write.md) has the trace, and three designs tried.

| Longest wait of any request | Current | `baseline` | Target |
|---|---|---|---|
| Leader killed | 19, 15, 16 | 25, 21, 26 | 300: met |
| Leader paused for 3 s | 600, 592, 602 | 614, 605, 599 | 1,000: met |
| A follower that feeds projections paused for 3 s | 32, 29, 35 | 142, 208, 136 | |
| A projection killed | 53, 58, 66 | 89, 116, 97 | |
| All 3,200 clients reconnect: writes | 474, 527, 567 | 777, 413, 543 | |
| The same: lookups, whose clients log in last | 1,000, 1,037, 1,076 | 1,100, 970, 1,078 | |

Each fault of the leader cost one election, and the follower's and the projection's none. Reconnecting is
[mostly the clients' own CPU time](reconnecting.md).

| Recovery and size | Current | `baseline` | Target |
|---|---|---|---|
| 400,000 entries behind: current after | 540, 548, 494 | 492, 459, 706 | 2,000: met |
| Idle rebuild of about 240 MB | 605, 688, 593 | 549, 624, 621 | |
| A plain copy by `tar` and `socat`, synced | 598, 671, 661 | 577, 628, 617 | A rebuild at 80% of its speed: met (97% or more) |
| Bytes a version, with indexes | 54.7, 54.2, 55.5 | 52.5, 51.7, 52.2 | 64: met |
| Bytes an entry in a sealed segment | 150, 150, 150 | 128, 128, 128 | |

| One row, 3,000 connections, thousands a second | Current | `baseline` | Target |
|---|---|---|---|
| `SET fills = fills + 1` alone | 208, 196, 196 | 223, 222, 228 | No errors, and 20: met |
| In a pipelined `BEGIN`, with an insert | 167, 165, 160 | 169, 171, 169 | Met |
| The same in four round trips | 91, 87, 87 | 87, 88, 89 | Met |

| Slowest 1% with a fifth of the writes on one row | Current: that row | Other writes | `baseline`: that row | Other writes |
|---|---|---|---|---|
| Alone | 4.5, 4.4, 4.6 | 4.6, 4.5, 4.7 | 6.1, 8.3, 8.4 | 6.3, 8.4, 8.3 |
| In a pipelined `BEGIN` | 4.5, 4.4, 4.5 | 4.5, 4.4, 4.6 | 23, 13, 8.1 | 23, 13, 8.2 |
| In four round trips | 7.6, 8.2, 7.6 | 5.0, 5.4, 5.2 | 12, 39, 40 | 9.4, 33, 37 |

Without a busy row the slowest 1% of writes was 5.0 to 5.5, so other rows are not harmed. At this rate the median write is
2.3 to 2.7 ms, where `baseline` usually takes about 1.9.

### Lookups, cost and width

A second sitting, on the same kind of machine. PostgreSQL 18.6 ran after each of `baseline`'s turns.

```sh
scripts/benchmark --rates '25000 25000' --seconds 5 ladder lookups cost width
scripts/benchmark --rates '25000 25000' --seconds 5 --server postgres --peer '--set max_wal_size=4GB' ladder lookups
scripts/benchmark --preload 100000 --projections 48 --seconds 5 cost
```

Lookups are a closed loop over one million prescriptions and 14 s of writes, of which PostgreSQL managed 18,000 to 20,000 a second.
Each projection has one thread, and the load shares the machine.

| Thousands of `AS OF` lookups a second | Current | `baseline` | Target |
|---|---|---|---|
| 1 projection | 32.4, 34.9, 32.9 | 37.6, 37.4, 38.0 | |
| 3 | 103, 94, 96 | 115, 107, 106 | |
| 6 | 209, 187, 186 | 208, 204, 184 | |
| 12 | 345, 310, 309 | 326, 334, 351 | |
| 12, as a multiple of 1 | 10.7, 8.9, 9.4 | 8.7, 8.9, 9.2 | Floor of eight: met. Eleven: **missed** |

| Thousands for each core in use | Current | `baseline` | PostgreSQL | Current over PostgreSQL |
|---|---|---|---|---|
| 1 projection, or 1 standby on 12 cores | 31.3, 33.7, 31.5 | 37.1, 37.0, 37.6 | 10.7, 10.2, 10.7 | 2.92, 3.31, 2.95 |
| 12 projections, or 4 standbys | 27.2, 24.4, 24.3 | 27.1, 27.7, 29.0 | 9.2, 8.5, 9.1 | 2.96, 2.87, 2.68 |

The floor, PostgreSQL's rate, is met. Three times is **missed** in five of the six. Only the current build records each lookup
in a [read log](../docs/read-log.md).

| CPU time for a transaction at 25,000 a second, µs | Leader | Four followers | All projections | Load tool |
|---|---|---|---|---|
| Current, 12 projections | 36, 37, 37 | 62, 64, 64 | 242, 255, 253 | 80, 85, 84 |
| Current, 48 projections | 40, 40, 41 | 81, 85, 87 | 446, 474, 468 | 84, 84, 87 |
| `baseline`, 12 projections | 49, 49, 51 | 133, 128, 128 | 300, 301, 285 | 88, 86, 83 |

The auditors' queries are included. Four times the projections cost the leader about a tenth more. With 48 on one machine
the slowest 1% of writes waited 27, 33 and 33 ms. `baseline` was not run with 48.

| Width | Current: median | Slowest 1% | `baseline`: median | Slowest 1% |
|---|---|---|---|---|
| 27 writes a second, among 10,000 lookups | 1.5, 1.7, 1.8 | 2.6, 3.2, 3.1 | 2.3, 2.1, 1.7 | 3.0, 3.4, 2.9 |
| 25,000, prepared and pipelined | 2.3, 2.4, 2.5 | 6.8, 5.7, 7.9 | 2.2, 2.1, 1.9 | 30, 32, 86 |
| 25,000, unprepared | 2.3, 2.4, 2.4 | 4.4, 4.3, 4.3 | 2.1, 2.0, 1.8 | 6.1, 6.0, 5.7 |
| 25,000, a round trip for each statement | 4.7, 4.8, 4.9 | 8.6, 9.4, 9.1 | 5.7, 5.0, 4.4 | 46, 31, 42 |
| Closed-loop lookups of a key with a million versions | 0.45, 0.44, 0.40 | 1.2, 1.1, 1.1 | 0.44, 0.41, 0.35 | 1.5, 1.1, 0.74 |
| A transaction of 1,000 rows | 11, 10, 12 | 15, 14, 18 | 14, 13, 11 | 21, 24, 24 |
| Writing a 100 kB row | 2.7, 2.5, 3.1 | 6.9, 5.2, 7.4 | 4.0, 3.5, 2.8 | 26, 5.9, 4.7 |
| Reading it | 1.4, 1.2, 1.3 | 4.0, 2.7, 5.2 | 1.2, 1.0, 0.88 | 3.7, 4.5, 1.3 |
| Scanning 200 rows among 199,800 deleted | 3.8, 3.6, 4.7 | 9.5, 7.0, 8.6 | 11, 9.8, 8.7 | 25, 18, 22 |

### Overload

`scripts/benchmark --rates R overload` offers R, 2R and R/2 for 6 s each. R was 200,000 for the current build, a little more
than this machine can do, and 120,000 for `baseline`.

| | Current | `baseline` | Target |
|---|---|---|---|
| Acknowledged at R, thousands a second | 191, 182, 183 | 120, 120, 120 | |
| At 2R | 187, 178, 182 | 163, 160, 169 | 90% of its best: met (98%) |
| Slowest 1% of writes in the last 3 s at R/2 | 687, 727, 730 | 269, 120, 59 | Still working off the backlog |
| Elections | 0, 0, 0 | 0, 0, 0 | None: met |
| Peak MiB of a log replica | 315, 302, 312 | 247, 260, 239 | 1,024: met |
| Peak MiB of a projection | 698, 728, 637 | 427, 410, 462 | 2,048: met |

Those runs ended before the backlog did; [one longer run](#recovery-from-overload) shows the recovery. Three more with `--seconds 12` met a machine whose host kept its cores
waiting, for 235, 320 and 664 s in all against 4 to 20 before. They acknowledged 115, 137 and 116 thousand a second at R; 120, 146 and
68 at 2R; and 125, 63 and 63 at R/2, still behind. So one **missed** the 90%, and two slowed late in the run. The host is the likely cause, but
that was not shown. There was no election, and no node passed 658 MiB.

### Cleanup, and the third failure

The current build only: `scripts/benchmark --preload 200000 --seconds 30 cleanup third-failure`.

| At 25,000 a second | Fixed horizon | Moving horizon | Ratio | Target |
|---|---|---|---|---|
| Versions that a projection dropped, thousands | 0, 0, 0 | 256, 261, 256 | | |
| Slowest 1% of writes | 4.6, 4.7, 5.5 | 5.3, 5.1, 7.7 | 1.13, 1.09, 1.39 | 1.5: met |
| Slowest 1% of lookups | 1.4, 1.3, 1.5 | 2.0, 1.9, 2.1 | 1.43, 1.44, 1.36 | 1.5: met |
| Writes, in the worst second | 6.2, 6.0, 8.4 | 7.0, 7.0, 14.7 | 1.13, 1.17, 1.75 | Above 1.5 once |
| Lookups, likewise | 2.2, 2.2, 2.8 | 3.0, 2.6, 4.7 | 1.39, 1.19, 1.67 | Above 1.5 once |

In `third-failure`, an emptied projection is paused while it copies a peer, until a burst of 100,000 writes a second has left it
400,000 entries further behind. No answer was wrong.

| | Versions dropped meanwhile, thousands | Current after, s | Against a plain catch-up's 2 s |
|---|---|---|---|
| After `cleanup`, as above | 0, 0, 0 | 3.7, 1.0, 3.9 | **Missed** twice, for a reason not yet found |
| On a new cluster, on the machine with the busy host | 72, 177, 142 | 0.87, 0.91, 1.25 | Met |
