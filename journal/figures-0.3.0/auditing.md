# Audit questions, files and the read log

Release builds of commit `f7abd75`, and PostgreSQL 18, on the [one machine](README.md#one-machine) with its
other jobs paused. Ranges cover every run.

## The auditor's questions

```sh
scripts/audit-questions DIR --workers 8,31
```

10 million prescriptions and 26 million versions, read as of day 300 of 365. PostgreSQL has history tables, indexes, and
the better of its two worker counts. Daybook has one projection. **Every answer agreed with PostgreSQL's.** Times are
medians of three runs on one load. The load and the first run used builds from a few commits earlier.

| Question | Rows | Daybook, ms | PostgreSQL, ms | Times as fast: run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|--:|--:|
| 1. What did it say? | 1 | 0.17 | 0.18 | 1.03 | 0.99 | 1.10 |
| 2. A patient's prescriptions then | 7 | 0.23 | 0.18 | 0.77 | 0.82 | 0.84 |
| 3. Who changed it, and why? | 2 | 0.18 | 0.18 | 1.01 | 1.02 | 0.98 |
| 4. Altered after dispensing | 316,856 | 261 | 2,837 | 10.63 | 11.08 | 6.39 |
| 5. Backdated fills | 12,431 | 99 | 121 | 1.23 | 1.31 | 0.52 |
| 6. Prescriber inactive at the time | 28,031 | 120 | 151 | 1.26 | 1.35 | 0.55 |
| 7. Inspection extract | 268 | 5.0 | 27 | 5.48 | 5.30 | 4.06 |
| 8. Unlawful refills | 205,970 | 201 | 770 | 3.83 | 3.86 | 1.75 |
| 9. Early refills | 17,069 | 263 | 1,974 | 7.38 | 7.71 | 7.51 |
| 10. Many prescribers and pharmacies | 1,497 | 150 | 1,094 | 7.27 | 7.88 | 4.97 |
| 11. The daily report | 8,979 | 16.3 | 70 | 4.08 | 4.64 | 4.30 |
| 12. Nothing dispensed | 168 | 21 | 64 | 2.75 | 3.04 | 3.22 |
| 13. Restated totals | 2,699 | 10.2 | 34 | 3.28 | 3.49 | 3.06 |
| Geometric mean | | | | **2.76** | **2.89** | **2.13** |

The target, a mean of twice as fast with no question twice as slow, is **met** in each run, the third narrowly. In that
run several scans took two or three times as long for no more CPU. The cause was not found.

## COPY

```sh
experiments/copy-speed/run DAYBOOK_URL POSTGRESQL_URL ROWS SHAPE RUNS
```

psql loads a new table, with TLS. Daybook has 3 log replicas and 2 projections. PostgreSQL has a history trigger and two
standbys, of which one must confirm. *Prescriptions* have ten columns, a random text key and an index. *Fills* have four
columns and a rising key. *Notes* have 1 KB of text and an index. Only the first shape was used in tuning. The cluster
was new, and the 600-row files came first. Medians, with ranges:

| In | Daybook, ms | PostgreSQL, ms | Times as fast | Runs at least twice as fast |
|---|--:|--:|--:|---|
| 150,000 prescriptions | 825 (624 to 1,469) | 2,832 (2,758 to 2,949) | 3.5 (1.88 to 4.7) | 4 of 5: **missed** |
| 300,000 prescriptions | 1,152 (869 to 1,641) | 4,622 (4,305 to 5,564) | 4.8 (2.6 to 5.3) | 3 of 3 |
| 300,000 fills | 392 (370 to 405) | 1,757 (1,735 to 1,848) | 4.4 (4.3 to 5.0) | 3 of 3 |
| 30,000 notes | 412 (333 to 526) | 653 (552 to 762) | 1.66 (1.38 to 1.83) | 0 of 5: **missed** |
| 600 prescriptions | 4.4 (3.7 to 96) | 11.2 (10.3 to 12.5) | 2.4 (0.12 to 2.9) | 8 of 10: **missed** |
| 600 fills | 3.5 (3.1 to 4.6) | 9.1 (8.5 to 12.7) | 2.8 (2.02 to 3.1) | 10 of 10 |
| 600 notes | 16.9 (6.6 to 40) | 15.8 (14.5 to 46) | 1.12 (0.42 to 2.3) | 2 of 10: **missed** |

The target is twice as fast. Prescriptions and fills meet it in the median, but **not in every run**, and long text
**misses** it.

- The slowest runs are those in which a node's memory grows. On this virtual machine, first touching a 2 MiB page that
  has lain unused costs 5.3 ms, against 0.07 ms for one just freed.
- A load is one entry, which the leader, a follower and the projection each copy and hash in turn. With long text there
  is little else to do, and PostgreSQL has few rows to fire its trigger for.

| Out (no target) | Daybook, ms | PostgreSQL, ms | Times as fast |
|---|--:|--:|--:|
| 150,000 prescriptions | 71 (56 to 90) | 148 (132 to 167) | 2.06 (1.64 to 2.4) |
| 300,000 prescriptions | 108 (80 to 126) | 257 (217 to 260) | 2.4 (1.72 to 3.2) |
| 300,000 fills | 50 (48 to 60) | 81 (74 to 81) | 1.47 (1.36 to 1.68) |
| 30,000 notes | 30 (28 to 36) | 82 (73 to 88) | 2.8 (2.07 to 2.9) |
| 600 prescriptions | 4.1 (1.3 to 38) | 0.95 (0.70 to 1.2) | 0.33 (0.03 to 0.77) |
| 600 fills | 1.1 (0.80 to 6.4) | 0.50 (0.40 to 0.80) | 0.47 (0.07 to 0.69) |
| 600 notes | 2.8 (2.1 to 15.2) | 2.2 (1.9 to 3.2) | 0.92 (0.13 to 1.42) |

## Import and export

A million prescriptions, on the same cluster. Three runs, and no target.

| Command | File | Seconds |
|---|--:|--:|
| `daybook import --table T in.csv` | 166 MB | 6.9 to 7.1 |
| `daybook export --table T -o out.csv` | 167 MB | 1.4 to 1.5 |
| The same, to `out.jsonl` | 286 MB | 1.3 to 1.4 |
| The same, to `out.parquet` | 29 MB | 1.8 to 1.9 |

## The read log

```sh
scripts/read-log-cost target/release/daybook BASE_PORT 16 2 2
```

16 clients send `AS OF` lookups without a pause to one projection with 2 threads, in a cluster of 5 log replicas and 12
projections. Two rounds of 2 s in each [mode](../../docs/read-log.md), of commit `cfc2c4b` on a machine whose host was busy. There is no target.
That was before 0.4.0 rebuilt `strict`, whose [cost in the main job](README.md#what-the-fixes-of-040-cost) has been measured since.

| Mode | Lookups a second | Mean wait, ms | CPU a lookup on that projection, µs | On the other 16 nodes, µs | Log bytes a lookup |
|---|--:|--:|--:|--:|--:|
| Off | 68,600 to 76,100 | 0.19 to 0.21 | 24 to 27 | 12 to 13 | 0 |
| Batched | 59,400 to 61,600 | 0.24 to 0.25 | 31 to 32 | 16 to 17 | 6 |
| Synced | 21,400 to 22,000 | 0.67 to 0.69 | 73 to 76 | 44 to 48 | 7 |
| Strict, the default | 2,700 to 3,100 | 4.8 to 5.5 | 352 to 401 | 885 to 1,071 | 42 |

A synced lookup waits for the disk and a strict one for a commit. Waiting lookups share either, so their rates follow the number
of clients. In the main job, syncing takes about a tenth of a core on each projection.
