# The main job with the straight path, against 0.6.0

**Result.** Saturation rose to 1.08 times 0.6.0's, which misses the floor of 1.3. The median write at 25,000 a second was 0.847 times 0.6.0's.
That is at the floor of 0.85, and the margin is smaller than the noise. The slowest 1% of those writes got worse, from 8.8 to 11.7 ms. No request failed and no answer was wrong.
For a minute at 80,000 a second, the new build met the limits in two runs of three, and 0.6.0 in one. At 100,000 neither build met them in any run, and the new build's slowest 1% was the worse.

## How it was measured

The old build is 0.6.0 (`2a949e50`). The new build in the short runs is `b910f7a9`, and in the whole minutes it is `ba960027`.
Between those two, the lookups' shared wait was taken out again, and the short runs were not repeated. All were made with `cargo build --release --locked --bin daybook`, without a profile.
They ran in turn, old first, three times each, with no round to warm up. The new build's script and load tool drove both.

All 17 nodes and the load shared one virtual machine with 32 AMD EPYC cores, 128 GiB of memory, Linux 6.18 and one ext4 disk. Traffic went over loopback, whose round trip was not timed.
A synced write of 4 kB in place took 0.11 to 0.16 ms on the idle disk. "Stolen" is the number of cores that the host took during the load. Waits are in milliseconds.
The tables hold 1 million or 300,000 prescriptions, not the 10 million that the benchmark asks for.

Each short run was this, in the checkout of the build under test, with the new checkout beside it as `candidate`:

```sh
B="../candidate/scripts/benchmark --tool $PWD/../candidate/target/release/daybook --server $PWD/target/release/daybook"
W=$(mktemp -d)
$B --work $W --preload 1000000 --rates 25000 --seconds 30 cost
$B --work $W --preload 1000000 --rates 100000 --seconds 10 ladder
rm -rf $W
$B --preload 300000 --rates 250000 --seconds 8 ladder
```

## 25,000 a second for 30 seconds

| Build and run | Writes: median / slowest 1% / longest | Lookups: median / slowest 1% | Projections' CPU for a transaction, µs | Cores of the `sql` threads | Stolen |
|---|---|---|---|---|---|
| Old 1 | 4.32 / 11.5 / 60 | 2.72 / 6.93 | 453.1 | 3.72 | 0.9 |
| New 1 | 3.14 / 14.0 / 61 | 2.25 / 6.42 | 430.8 | 1.98 | 0.1 |
| Old 2 | 3.39 / 8.07 / 33 | 2.24 / 5.55 | 440.9 | 3.58 | 0.1 |
| New 2 | 3.20 / 11.7 / 70 | 2.31 / 6.58 | 416.1 | 1.13 | 0.1 |
| Old 3 | 3.78 / 8.80 / 40 | 2.44 / 6.08 | 445.0 | 3.65 | 0.2 |
| New 3 | 3.27 / 11.0 / 58 | 2.34 / 6.40 | 436.6 | 2.01 | 0.1 |
| Old, median | 3.78 / 8.80 / 40 | 2.44 / 6.08 | 445.0 | 3.65 | |
| New, median | 3.20 / 11.7 / 61 | 2.31 / 6.42 | 430.8 | 1.98 | |
| New over old | 0.847 / 1.33 / 1.5 | 0.95 / 1.06 | 0.97 | 0.54 | |

All six runs met the limits, and each checked 320,304 answers. The old build's first run lost 0.9 cores, which favours the new build. In the two quiet pairs the median write was 0.94 and 0.87 times the old one.
The leader's CPU for a transaction rose from 57.5, 61.0 and 60.0 µs to 66.6, 65.5 and 65.3. The followers' rose from 134.1, 140.2 and 138.6 µs to 145.2, 141.6 and 142.2.

**The new build's `sql` threads do not idle.** Their time was read from `/proc/PID/task/*/stat` of the twelve projections, ten seconds apart, in the middle of the load.
They did about half of the old build's work, and the `network` threads took 5.8 to 6.7 cores instead of 4.9 to 5.1. So this load did not stay on one serving thread in every projection.

## Saturation: 250,000 a second offered for 8 seconds

| Run | Old: acknowledged a second | Stolen | New: acknowledged a second | Stolen | New over old |
|---|---|---|---|---|---|
| 1 | 125,123 | 0.5 | 148,057 | 0.0 | 1.18 |
| 2 | 135,106 | 0.1 | 141,560 | 0.1 | 1.05 |
| 3 | 131,237 | 0.1 | 133,795 | 0.8 | 1.02 |
| Median | 131,237 | | 141,560 | | 1.08 |

The two ranges overlap. Each run checked about 100,700 answers. The slowest 1% of lookups was 26.4, 20.9 and 22.4 ms in the old build, and 23.9, 27.4 and 27.0 in the new.

## 100,000 a second for 10 seconds

| Build and run | Writes: median / slowest 1% | Lookups: median / slowest 1% | Stolen | Limits |
|---|---|---|---|---|
| Old 1 | 15.7 / 60.4 | 5.74 / 18.4 | 1.0 | Missed both |
| New 1 | 7.54 / 21.3 | 3.74 / 8.40 | 0.0 | Met |
| Old 2 | 10.9 / 30.4 | 4.46 / 11.0 | 0.1 | Missed both |
| New 2 | 17.4 / 96.3 | 6.97 / 30.3 | 2.4 | Missed both |
| Old 3 | 10.9 / 37.5 | 4.42 / 11.2 | 0.1 | Missed both |
| New 3 | 9.48 / 28.5 | 4.70 / 11.7 | 0.7 | Missed both |
| Old, median | 10.9 / 37.5 | 4.46 / 11.2 | | |
| New, median | 9.48 / 28.5 | 4.70 / 11.7 | | |
| New over old | 0.87 / 0.76 | 1.05 / 1.04 | | |

Every run kept up with the rate, and checked 121,224 answers. In each pair one build lost over 0.3 cores, so no pair is a clean comparison.

## Whole minutes at 80,000 and 100,000 a second

These ran on a fresh machine of the same kind, with `ba960027` as the new build. Each run was this command:

```sh
$B --preload 1000000 --rates '80000 100000' --lead-in 7 minute
```

The lead-in was 7 seconds, not the 60 that the number requires. The minute at 100,000 followed the one at 80,000 on the same cluster, so it inherited that minute's data and unfinished work.
"Uncompared" is how many seconds of entries were still to be compared at the end. Each minute checked about 670,000 answers, and no projection lagged by more than 331 ms.

| At 80,000 | Acknowledged | Writes: median / slowest 1% | Lookups: median / slowest 1% | Uncompared | Stolen | Limits |
|---|---|---|---|---|---|---|
| Old 1 | 80,007 | 7.29 / 126 | 3.75 / 87.3 | 36 | 0.0 | Missed both |
| New 1 | 80,012 | 6.25 / 14.9 | 3.41 / 7.53 | 3.6 | 0.1 | Met |
| Old 2 | 80,011 | 6.81 / 21.7 | 3.53 / 14.9 | 9.8 | 0.0 | Missed the lookups' |
| New 2 | 79,782 | 6.44 / 249 | 3.53 / 248 | 5.6 | 0.1 | Missed both |
| Old 3 | 80,013 | 6.66 / 17.8 | 3.51 / 9.32 | 8.8 | 0.0 | Met |
| New 3 | 80,012 | 6.46 / 14.6 | 3.57 / 7.94 | 6.2 | 0.1 | Met |
| Old, median | | 6.81 / 21.7 | 3.53 / 14.9 | 9.8 | | |
| New, median | | 6.44 / 14.9 | 3.53 / 7.94 | 5.6 | | |
| New over old | | 0.95 / 0.69 | 1.00 / 0.53 | 0.57 | | |

| At 100,000 | Acknowledged | Writes: median / slowest 1% | Lookups: median / slowest 1% | Uncompared | Stolen | Limits |
|---|---|---|---|---|---|---|
| Old 1 | 99,977 | 15.6 / 439 | 5.38 / 155 | 73 | 0.0 | Missed both |
| New 1 | 99,956 | 9.48 / 522 | 4.37 / 399 | 9.8 | 0.0 | Missed both |
| Old 2 | 99,945 | 13.4 / 428 | 5.19 / 229 | 52 | 0.0 | Missed both |
| New 2 | 99,812 | 9.02 / 776 | 4.22 / 489 | 8.2 | 0.0 | Missed both |
| Old 3 | 99,620 | 12.3 / 378 | 4.86 / 184 | 8.4 | 0.0 | Missed both |
| New 3 | 99,957 | 9.99 / 1,007 | 4.59 / 475 | 8.4 | 0.0 | Missed both |
| Old, median | | 13.4 / 428 | 5.19 / 184 | 52 | | |
| New, median | | 9.48 / 776 | 4.37 / 475 | 8.4 | | |
| New over old | | 0.71 / 1.81 | 0.84 / 2.58 | 0.16 | | |

At 100,000 the new build's medians were better in every pair, and its slowest 1% was worse in every pair. The cause of the long waits was not measured in these runs.
The disk took 327 to 344 MB a second at 80,000, and 382 to 402 at 100,000, while 6 to 9 cores were idle.
An earlier test, `experiments/disk-alone/steady.py`, found that this kind of disk stalls by itself at 390 MB a second. That may explain why both builds miss, but it does not explain the difference between them.

## The floors

| Row | Floor | Measured | Verdict |
|---|---|---|---|
| Acknowledged at saturation | 1.3 times | 1.08 times | Missed |
| The median write at 25,000 | 0.85 times | 0.847 times | Met by the medians, within the noise; both quiet pairs miss it |
| The number | 1.3 times | 80,000 met in two runs of three, against one of three; 100,000 in none | Missed against 0.6.0's stated 80,000, which calls for 104,000 |

The ratio of the two builds' numbers on this machine is not shown, since only two rates were tried, with a short lead-in and a tenth of the rows.
No other row of the Speed table was run.
