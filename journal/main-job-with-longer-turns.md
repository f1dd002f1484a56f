# The main job with longer turns, against 0.6.0

**Result.** No request failed and no answer was wrong. The new build was faster in every pair, but **no pair is a clean comparison**.
The host took 1.3 to 6.4 cores in five of the six runs, and took more from 0.6.0 in eight of the nine pairs of measurements. So the ratios flatter the new build.

Saturation was 1.24 times 0.6.0's, which misses the floor of 1.3. The median write at 25,000 a second was 0.52 times 0.6.0's, and much of that gain is the host's doing.
The new build met the limits for a minute at 80,000 a second in one run of three, the only one that lost no cores. 0.6.0 met them in none, and had no such run.

## How it was measured

A tester, a model that wrote none of the code, ran 0.6.0 (`2a949e50`) and `dfa712b2` in turn, old first, three times each, with no round to warm up.
Both were made with `cargo build --release --locked --bin daybook`, without a profile. The new build's script and load tool drove both. There was no time to take the disturbed pairs again.

All 17 nodes and the load shared one virtual machine with 32 AMD EPYC cores, 128 GiB of memory, Linux 6.18 and one disk. Traffic went over loopback, whose round trip was not timed.
A synced write of 4 kB in place took 0.21 to 0.58 ms, just after the saturation runs. "Stolen" is the number of cores that the host took during the load. Waits are in milliseconds.

Each run was this, in the checkout of the build under test, with the new checkout beside it as `candidate`. Each line makes a new cluster.

```sh
B="../candidate/scripts/benchmark --tool $PWD/../candidate/target/release/daybook --server $PWD/target/release/daybook"
$B --preload 300000 --rates 25000 --seconds 20 cost
$B --preload 300000 --rates 250000 --seconds 8 ladder sync
$B --preload 10000000 --rates 80000 --lead-in 60 minute
```

Only the minute has the 10 million prescriptions that the benchmark asks for. [The last report](main-job-with-straight-path.md) used 1 million at 25,000, where this one uses 300,000.

## 25,000 a second for 20 seconds

| Build and run | Writes: median / slowest 1% / longest | Lookups: median / slowest 1% | CPU for a transaction, µs: projections / leader / followers | Stolen | Limits |
|---|---|---|---|---|---|
| Old 1 | 4.28 / 61.1 / 117 | 2.72 / 84.1 | 410.5 / 55.4 / 130.5 | 3.2 | Missed both |
| New 1 | 3.42 / 36.1 / 111 | 2.64 / 44.4 | 356.8 / 60.7 / 131.4 | 1.9 | Missed both |
| Old 2 | 7.66 / 23.6 / 87 | 4.55 / 14.4 | 395.5 / 46.9 / 120.3 | 4.3 | Missed the lookups' |
| New 2 | 3.96 / 11.8 / 37 | 3.02 / 9.47 | 359.1 / 57.9 / 126.7 | 2.6 | Met |
| Old 3 | 6.60 / 13.8 / 44 | 3.93 / 9.03 | 414.0 / 49.3 / 125.3 | 3.7 | Met |
| New 3 | 2.54 / 6.31 / 39 | 2.03 / 5.34 | 320.0 / 65.9 / 135.3 | 0.0 | Met |
| Old, median | 6.60 / 23.6 / 87 | 3.93 / 14.4 | 410.5 / 49.3 / 125.3 | 3.7 | |
| New, median | 3.42 / 11.8 / 39 | 2.64 / 9.47 | 356.8 / 60.7 / 131.4 | 1.9 | |
| New over old | 0.52 / 0.50 / 0.44 | 0.67 / 0.66 | 0.87 / 1.23 / 1.05 | | |

Each run checked about 220,500 answers. The benchmark's rule of thumb is that a stolen core adds 0.7 ms to the median write, so the host may explain 1.3 ms of the 3.2 between the medians.

## Saturation: 250,000 a second offered for 8 seconds

| Run | Old: acknowledged a second | Stolen | New: acknowledged a second | Stolen | New over old |
|---|---|---|---|---|---|
| 1 | 68,835 | 5.5 | 125,630 | 2.1 | 1.83 |
| 2 | 112,334 | 1.6 | 139,475 | 1.9 | 1.24 |
| 3 | 113,031 | 2.3 | 166,534 | 0.0 | 1.47 |
| Median | 112,334 | | 139,475 | | 1.24 |

The second pair is the only one in which both builds lost about as much. Each run checked about 100,700 answers.
**Lookups wait longer in an overload.** Their slowest 1% was 548, 29.8 and 27.3 ms in the old build, and 145, 62.4 and 35.4 in the new, even with nothing stolen in the last.

## A minute at 80,000 a second, after 60 seconds at that rate

"Uncompared" is how many seconds of entries were still to be compared at the end. Each minute checked about 1,200,000 answers, and no projection lagged by more than 157 ms.

| Build and run | Acknowledged | Writes: median / slowest 1% | Lookups: median / slowest 1% | Uncompared | Runs at the end | Merging, cores | Disk, MB a second | Stolen | Limits |
|---|---|---|---|---|---|---|---|---|---|
| Old 1 | 62,108 | 19,262 / 28,332 | 304 / 4,393 | 6.3 | 78 | 0.9 | 291 | 6.4 | Missed both, and fell behind |
| New 1 | 79,628 | 184 / 1,328 | 11.5 / 687 | 18 | 26 | 0.1 | 252 | 3.9 | Missed both |
| Old 2 | 67,042 | 1,911 / 9,877 | 15.1 / 2,200 | 84 | 94 | 0.9 | 326 | 4.7 | Missed both, and fell behind |
| New 2 | 80,013 | 15.6 / 120 | 7.90 / 82.9 | 17 | 28 | 0.1 | 256 | 3.0 | Missed both |
| Old 3 | 80,075 | 20.4 / 807 | 7.09 / 560 | 4.1 | 60 | 0.9 | 378 | 1.3 | Missed both |
| New 3 | 80,003 | 6.35 / 14.9 | 3.70 / 7.35 | 11 | 28 | None shown | 265 | 0.0 | Met |

### These minutes ran on merging that was put off

The lead-in is meant to stop a minute from running on work that was put off. It no longer does, since [a burst now flushes less often](fewer-runs.md), and merging begins only after three minutes or more.
In these two minutes the new build spent at most 0.1 cores on merging, while 0.6.0 spent 0.9 and wrote 84 to 116 MB a second for it. That is about the whole difference in the disk's load.

So the minute that met the limits shows that the new build can absorb a burst of two minutes. **It does not show a rate that it can keep up.**
A longer load must merge, and may then meet the disk's stalls as 0.6.0 does. The eight seconds of saturation say nothing about that for either build.

The benchmark also asks that the comparison end no further behind than 0.6.0's. It ended further behind in two pairs of three, with a median of 17 seconds against 6.3.

## The floors

| Row | Floor | Measured | Verdict |
|---|---|---|---|
| The number | 1.3 times, which is 104,000 | 80,000 met in one run of three, with the comparison further behind. No higher rate was tried | Missed |
| Acknowledged at saturation | 1.3 times | 1.24 times | Missed |
| The median write at 25,000 | 0.85 times | 0.52 times; the pairs gave 0.80, 0.52 and 0.38 | Met as measured, but the host favoured the new build in every pair |
| Five minutes with a cleanup and a large merge | 85% of the number | | Not run |
| Catching up after those minutes | 5 minutes | | Not run |
| Request ids, reasons, a foreign key and 3,000 logins | 70% | | Not run |
| An archive, snapshots and trimming | 85% | | Not run |
| Exponent 1.01; reading first | 80%; 30% | | Not run |
| The projections' CPU with other drivers | 0.85 times | | Not run |
| The same with a round trip for each statement | No more | | Not run |
| Lookups a second at saturation | 1.25 times | | Not run |
| Separate machines | 1.15 times | | Not run |
| PostgreSQL at any wait | Report the ratio | | Not run |
| Every row of the tables Failures and Seven years | | | Not run |

"Not run" speaks of this measurement alone. Other entries of the journal have taken some of those rows.
