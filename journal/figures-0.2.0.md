# The figures of 0.2.0

Superseded by [performance.md](../docs/performance.md). *Current* here is `abe95f0`, and the floors and targets are those of that release.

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

