# A large history

Unless said, these ran on one AMD EPYC virtual machine of 8 cores and 32 GiB, which held the nodes and the load. Builds are from `c5b6ad8`
to `561f94b`, with default settings. No answer was wrong. [Seven years](../../docs/performance/seven-years.md) has the largest clusters.

| What | Floor | Target | Result |
|---|---|---|---|
| A short read on 10 million rows, against 100,000 | Three times as long | | Met: up to 1.6 times, and up to 2.5 for the first read behind deleted keys. In a pipeline, three of eleven **miss** it, at 3.1 to 4.2 |
| Short reads from 64 clients | Half of PostgreSQL's rate | PostgreSQL's | On 8 cores, floor **missed** for `ORDER BY`, `min` and `max`, `IS NULL` and the head of a queue, at 0.44 to 0.47, and met for the rest. On 32 cores, missed by all seven tried: 0.40 to 0.47 |
| Restore, against 0.2.0 | Twice as fast | Five times | Floor met. Target met with 17 nodes, and **missed** with two |
| Versions in one store | 2 billion | 10 billion | Met |
| A rolling upgrade at 25,000 a second | No loss, no error, the same bytes | | Met |
| New entries compared, at 25,000 a second | Within a minute | | Met: 2 to 8 s |

## Short reads

One log replica and one projection, with narrow rows. pgbench sends prepared statements over TLS.

```sh
ROWS=10000000 CLIENTS=1 DURATION=1 experiments/short-reads/run D/admin.url    # PIPELINE=200 for the last two columns
```

A lone read waits for a round trip to the log and for its record to be synced. In a pipeline 200 share those, which leaves the query's own cost.
Each figure is the median of three runs of a second, at `561f94b`.

| Read | 100,000 rows, ms | 10 million, ms | In a pipeline: 100,000, µs | 10 million, µs |
|---|--:|--:|--:|--:|
| One key | 0.39 | 0.44 | 8 | 17 |
| `ORDER BY key DESC LIMIT 10` | 0.37 | 0.36 | 30 | 34 |
| `min` and `max` of the key | 0.39 | 0.40 | 14 | 14 |
| `ORDER BY indexed LIMIT 10` | 0.40 | 0.38 | 25 | 26 |
| `indexed IS NULL`, ten rows | 0.42 | 0.38 | 29 | 28 |
| `OR` across two indexes, 20 rows | 0.39 | 0.48 | 67 | 209 |
| One patient's `history()` | 0.48 | 0.76 | 71 | 174 |
| One patient's `diff()` | 0.85 | 1.05 | 64 | 210 |
| One row, by a primary key added later | 0.42 | 0.47 | 13 | 54 |
| Its `history()` | 0.48 | 0.52 | 27 | 52 |
| The head of a queue, behind all but 1,000 keys deleted | 0.39 | 0.41 | 11 | 12 |

In a pipeline, three reads of random rows take 3.1 to 4.2 times as long on the large table. The small one fits in the store's cache, and the large one's blocks must be read and checked, and perhaps decompressed.

The first read of the queue's head is timed apart, once each, with its planning.

| The first read | 100,000 rows, ms | 10 million, ms |
|---|--:|--:|
| Straight after the last delete, while the latest deletes are in the tail | 49 | 43 |
| A second later; two seconds later | 1.2; 1.0 | 1.4; 2.4 |
| After a restart | 0.9 | 1.4 |

The next table has a million rows and 64 clients. PostgreSQL 18 came from `scripts/postgres-peer`, with no standby.
The two took turns, for three runs of 2 s. Rates are in thousands a second, and ratios are of the medians. For 4 cores, everything was confined to half of the same machine. The 32 cores are another machine's, at `c2cf164`.

| Statement | Daybook | PostgreSQL | Ratio | On 4 cores | On 32 cores |
|---|---|---|--:|--:|--:|
| One key | 33.8, 40.1, 42.0 | 74.5, 72.1, 75.8 | 0.54 | 0.55 | 0.47 |
| `ORDER BY key DESC LIMIT 10` | 41.2, 40.9, 45.5 | 84.5, 94.6, 100.5 | 0.44 | 0.40 | 0.40 |
| `min` and `max` of the key | 45.8, 40.1, 40.6 | 85.9, 89.4, 73.6 | 0.47 | 0.55 | 0.42 |
| `ORDER BY indexed LIMIT 10` | 34.9, 34.5, 43.1 | 78.7, 75.2, 86.5 | 0.44 | 0.48 | 0.41 |
| `indexed IS NULL`, ten rows | 41.4, 36.1, 39.5 | 88.8, 91.5, 82.8 | 0.44 | 0.59 | 0.41 |
| `OR` across two indexes, 20 rows | 31.6, 30.9, 28.8 | 49.3, 58.4, 44.3 | 0.63 | 0.77 |  |
| Ten rows by an index | 34.5, 36.9, 35.4 | 61.8, 60.7, 53.7 | 0.58 | 0.64 | 0.41 |
| The same, with a join | 31.6, 35.7, 38.1 | 43.8, 51.3, 51.3 | 0.70 | 0.73 | 0.42 |
| The head of a queue | 52.4, 48.4, 48.6 | 100.4, 106.8, 121.9 | 0.46 | 0.67 |  |
| One row, by a primary key added later | 48.8, 49.9, 43.3 | 96.5, 81.5, 90.5 | 0.54 | 0.62 |  |
| An update by that key | 29.7, 26.8, 28.4 | 22.5, 22.3, 23.5 | 1.26 | 2.21 |  |

The cause of the misses is two waits that PostgreSQL does without: the poll for a fresh commit point, and the sync of the read's record. Each wakes threads, and each about halves the rate.
With neither, the latest ten ran at 150,000 a second against PostgreSQL's 111,000. The two overlap only while nothing is being written, as in these runs; beside writers a read waits for one and then the other.

## Restore

From the start of `daybook restore` until `daybook up` is ready and a query has been answered. The backup has 2 million prescriptions and
2,049,856 entries in 388 MB, and was made by 0.2.0. The builds took turns, and gave the same count and sums over `history()`.

| Log replicas and projections | 0.2.0, s | Now, s | Times as fast, by the medians |
|---|---|---|--:|
| 1 and 1 | 15.3, 15.5, 16.1 | 3.6, 3.3, 3.6 | 4.3 |
| 5 and 12 | 35.2, 38.5, 31.8 | 5.5, 6.8, 6.6 | 5.4 |

With two nodes, the restore takes 18 s of processor time, a third of it in the kernel, and there is no repeated work to save.

## A rolling upgrade

Five log replicas and three projections went from one build to a copy of it with the next [cluster version](../../docs/formats.md#the-cluster-version), one node every five seconds.
The main job ran throughout at 25,000 writes a second from 1,000 connections, for a minute, once.

| | |
|---|---|
| Requests that failed | None. 1,583 connections to restarting projections were closed, and their clients went elsewhere |
| Answers checked against the model | 124,638 |
| Positions at which all three projections were asked three questions | 68, with the same bytes each time |
| A node's stop and start, until the cluster was whole | 0.5 to 1.4 s |
| Write wait: median, slowest 1%, longest | 12, 848 and 964 ms, with eight nodes and the load on eight cores |

## The comparison

With two projections at 25,000 writes a second for 100 s, and the horizon moving, the compared position trailed by 2 to 8 s in samples ten seconds apart. It took 6% of a core.
The preload and the first four seconds were left to the pass over old rows.

## Ten billion versions in one store

One store alone, on 4 cores and 16 GiB, at commit `21a42d4`, once. The rows are as narrow as can be: 65,536 keys, and two one-byte versions an entry. The horizon followed
at a twentieth of the position. A reader checked lookups and scans throughout, half of them beside the horizon.

```sh
cargo run --release -p daybook-bench --example store_scale -- DIR --millions 10000
```

| Versions | Position | Disk | Runs | Time | Checks | Peak memory | From a cold reopening to the first answer |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 10,055 million | 4,538,548,480 | 11,786 MB | 149 | 1,535 s | 1,189,000 | 1,167 MiB | 5.6 ms |

**Cleanup fell behind:** it had reached position 94 million, with the horizon near 227 million. **The checks slowed,** to about 150 a second at the end.

- Cleanup waits on purpose. It must rewrite the whole oldest run, so with little garbage it [waits](../../crates/store/README.md#flushing-merging-and-cleanup) up to 20 µs for each
  version there, which is hours for billions. The garbage left was about 266 million versions, or 2.6% of the store.
- Every key here has thousands of tiny versions in every large run. A scan passes each of its keys in each run, and steps through a block one version at a time,
  which is where a profile finds its time. Runs also piled up, since one thread merges and entries came at 120 times the peak. That is only part of it: at
  3 billion versions, `--linger` let 76 runs merge to 8, and the checks rose from 550 to 1,200 a second, against 3,400 in the first minute. This is not mended.

## The main job's rows, to 500 million versions

One store alone, with the main job's rows and every lookup checked. One run at commit `53ceb88`, on the
[one machine](README.md#one-machine) while it did other work. The process had a 4 GiB cap, but the system's page
cache had none, so "cold" means that the files were evicted first.

```sh
cargo build --release -p daybook-bench --example store_fill
prlimit --data=4294967296 target/release/examples/store_fill DIR --millions 10,30,100,250,500
```

| Versions | Entries a second | CPU an entry, µs | Write amplification | Bytes a version | Warm lookup, µs | Cold lookup, µs (reads) | Restart, ms |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 10 million | 1,136,000 | 0.98 | 1.0 | 54.0 | 5.2 | 222 (1.04) | 20 |
| 30 million | 1,113,000 | 1.43 | 1.6 | 44.9 | 2.7 | 83 (1.01) | 8 |
| 100 million | 889,000 | 1.32 | 1.7 | 46.6 | 5.7 | 88 (1.13) | 21 |
| 250 million | 1,137,000 | 1.45 | 1.9 | 47.8 | 7.5 | 104 (1.19) | 127 |
| 500 million | 899,000 | 1.49 | 1.8 | 50.4 | 8.7 | 113 (2.00) | 65 |

The apply rate stays within a factor of two, a version within 64 bytes, and a restart within 2 s: all three targets are met.
Restart is opening the store and one lookup, without replaying the log's last second. The process peaked at
1,928 MiB, its generator included. Cleanup at 500 million dropped 107 million versions in 49 s on one thread, and freed
5.0 of 25.2 GB. `journal/store-rocksdb.md` compares the store with one on RocksDB.

## The log

A sealed log takes about 145 bytes an entry (`cargo run --release -p daybook-log --example measure -- DIR 500000 250`).
An emptied replica took 5.2 million entries from its peers in 0.73, 0.74 and 0.89 s, over loopback and from the page
cache, so a real link or disk is the limit. Its Merkle tree is built afterwards.
