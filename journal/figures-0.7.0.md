# The figures of 0.7.0

**Result.** No request failed and no answer was wrong, in any run. Against 0.6.0, the median write took 0.78 times as long, saturation was 1.28 times as high, and lookups at saturation were unchanged.
A killed or paused leader cost less in every pair. **Neither build met the limits for a minute at 80,000 a second, in any run,** so these runs give no number for either.
[The manual](../docs/performance.md) has the verdicts.

## How it was measured

A tester, a model that wrote none of the code, ran 0.6.0 (`2a949e50`) and `2621bc6d` in turn, old first, three times each, with no round to warm up. Nothing was repeated or left out.
The release differs from `2621bc6d` in its version number, its tests, its documents and one line of the store's history cursor (`ac08c368`). Both were made with `cargo build --release --locked --bin daybook`, without a profile. The new build's script and load tool drove both.

All 17 nodes and the load shared one virtual machine with 32 AMD EPYC cores, 128 GiB of memory and one disk. Traffic went over loopback, whose round trip was not timed.
"Stolen" is the number of cores that the host took during the load. Waits are in milliseconds, as the median / the slowest 1% / the longest.

Each run took about five minutes, and was these steps, where `B` is `scripts/benchmark --tool NEW --server BUILD`:

```sh
$B --work a --preload 300000 --rates 25000 --seconds 15 cost
$B --work a --preload 300000 --rates 56000 --seconds 6 kill-leader
$B --work a --preload 300000 --rates 56000 --seconds 6 pause-leader
$B --work a --preload 300000 --seconds 5 lookups
$B --work b --preload 300000 --rates 250000 --seconds 8 ladder sync
$B --work c --preload 10000000 --rates 80000 --lead-in 60 minute
```

Only the minute has the 10 million prescriptions that the goals ask for. `lookups` usually gives each projection one thread, and tries four counts of projections.
That step used a copy of the script with default threads and only twelve projections, made by `sed 's/counts=(1 3 6 12)/counts=(12)/; /export DAYBOOK_THREADS/d'`.

| A synced write of 4 kB, in µs | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|--:|--:|--:|--:|--:|--:|
| One after another | 291 | 182 | 295 | 258 | 353 | 292 |
| At 27 a second | 517 | 460 | 528 | 519 | 396 | 537 |

## A minute at 80,000 a second, after 60 seconds at that rate

"Uncompared" is how many seconds of entries were still to be compared at the end. Each minute checked about 1,200,000 answers, and each missed the limits of both writes and lookups.

| Run | Acknowledged | Writes | Lookups | Longest lag | Uncompared | Runs at the end | Merging, cores | Disk, MB a second | Idle cores | Stolen |
|---|--:|---|---|--:|--:|--:|--:|--:|--:|--:|
| Old 1 | 80,005 | 10.4 / 180 / 275 | 4.63 / 142 / 228 | 105 | 27 | 73 | 1.0 | 371 | 7.4 | 0.0 |
| New 1 | 80,006 | 10.6 / 46.6 / 126 | 5.30 / 17.3 / 85.4 | 74 | 11 | 26 | None shown | 258 | 7.8 | 1.0 |
| Old 2 | 80,000 | 12.0 / 324 / 475 | 5.02 / 261 / 438 | 176 | 88 | 68 | 0.9 | 361 | 6.8 | 0.1 |
| New 2 | 80,004 | 8.16 / 27.2 / 98.4 | 4.48 / 10.3 / 28.7 | 23 | 8.9 | 27 | None shown | 260 | 8.1 | 0.6 |
| Old 3 | 78,971 | 13.9 / 1,222 / 1,326 | 5.72 / 883 / 1,110 | 103 | 17 | 76 | 0.8 | 357 | 7.5 | 0.4 |
| New 3 | 80,005 | 7.81 / 33.6 / 112 | 4.02 / 10.8 / 49.4 | 47 | 12 | 41 | 0.2 | 282 | 8.1 | 0.0 |

**The new build's minute shows a burst, and not a lasting rate.** It [puts off merging](fewer-runs.md) for about three minutes, and the run lasts two.
0.6.0 wrote 97 to 109 MB a second for merges, and the new build 22 at most. So its much shorter slowest 1% may not survive a longer load.

The third new run missed with nothing stolen, so the host does not explain the miss. That run began only 13 s after its preload, against 48 and 49 s for the others, and it had more runs, some merging and a scrub.
The second missed by 2.2 and 0.3 ms, with 0.6 cores stolen. An earlier build [met the limits once](main-job-with-longer-turns.md) at this rate, with a slowest 1% of 14.9 and 7.35 ms, on another machine of this kind.
The two builds were not run in turn, so **it is not known whether the machine or the later changes made the difference.**

Every pair had a run that lost over 0.3 cores, and could have been taken again. There was no time for that, or for a lower rate.

## 25,000 a second for 15 seconds

All six runs met the limits, and each checked 170,853 answers.

| Run | Writes | Lookups | CPU for a transaction, µs: projections / leader / followers | Peak MiB: log replica / projection | Stolen |
|---|---|---|---|---|--:|
| Old 1 | 3.45 / 11.9 / 54.0 | 2.28 / 5.68 / 48.1 | 415.7 / 59.6 / 136.0 | 446 / 418 | 0.1 |
| New 1 | 2.69 / 7.20 / 26.8 | 2.10 / 5.52 / 23.2 | 329.9 / 63.7 / 131.1 | 421 / 504 | 0.1 |
| Old 2 | 3.54 / 8.12 / 32.6 | 2.36 / 5.65 / 20.7 | 417.4 / 59.5 / 135.0 | 449 / 489 | 0.1 |
| New 2 | 2.74 / 6.89 / 30.4 | 2.15 / 5.50 / 30.2 | 326.1 / 63.9 / 131.8 | 457 / 499 | 0.1 |
| Old 3 | 3.51 / 7.86 / 35.1 | 2.33 / 5.38 / 28.0 | 414.1 / 59.7 / 137.1 | 416 / 506 | 0.1 |
| New 3 | 2.98 / 8.06 / 29.8 | 2.30 / 5.99 / 25.5 | 341.0 / 63.1 / 132.3 | 447 / 532 | 0.2 |

The median write's ratio is 0.78 by the medians, and 0.78, 0.77 and 0.85 by the pairs. The projections' CPU time fell to 0.79 times, and the leader's rose to 1.07 times.

## Saturation: 250,000 a second offered for 8 seconds

Each run checked about 100,700 answers. Writes waited for seconds, since they queued in the tool.

| Pair | Old: acknowledged | Lookups | Stolen | New: acknowledged | Lookups | Stolen | New over old |
|---|--:|---|--:|--:|---|--:|--:|
| 1 | 126,811 | 7.30 / 21.6 / 42.7 | 0.2 | 162,487 | 11.2 / 40.7 / 122 | 0.1 | 1.28 |
| 2 | 126,797 | 7.52 / 22.4 / 42.2 | 0.2 | 150,619 | 12.1 / 38.7 / 128 | 0.1 | 1.19 |
| 3 | 132,078 | 7.10 / 22.6 / 43.0 | 0.1 | 167,410 | 11.5 / 35.0 / 120 | 0.1 | 1.27 |

The ratio of the medians is 1.28, which misses the floor of 1.3. **Lookups pay for the gain:** in an overload their slowest 1% is 1.7 times 0.6.0's.
[An earlier comparison](lookups-and-one-thread.md) of nearly the same code, on another machine, gave only 1.14 times.

## Lookups alone, from 32 clients on each of twelve projections, for 5 seconds

| Pair | Old: a second | Waits | Stolen | New: a second | Waits | Stolen |
|---|--:|---|--:|--:|---|--:|
| 1 | 118,104 | 2.89 / 7.79 / 17.3 | 0.1 | 110,359 | 3.14 / 8.19 / 17.7 | 0.8 |
| 2 | 110,512 | 3.08 / 8.51 / 23.3 | 0.4 | 121,328 | 2.77 / 8.03 / 20.4 | 0.0 |
| 3 | 118,650 | 2.88 / 7.93 / 17.2 | 0.1 | 118,909 | 2.68 / 9.14 / 20.0 | 0.1 |

The ratio of the medians is 1.01, so no gain shows. The projections kept 15.8 to 16.4 cores busy in both builds.
[An earlier comparison](lookups-and-one-thread.md) found 1.30 times, at 148,000 a second, with **one thread** for each projection. The goals ask for default settings, so the verdict follows this page.
The default threads may therefore lose that gain, but the two settings were not run in turn.

## The leader's faults, at 56,000 a second for 6 seconds

Each run had one election, and checked about 81,100 answers. A paused leader went on after 3 s. **A killed one did not return inside its run,** which the goals ask for.

| Run | Killed: writes | Lookups | Stolen | Paused: writes | Lookups | Stolen |
|---|---|---|--:|---|---|--:|
| Old 1 | 4.99 / 10.3 / 41.2 | 2.94 / 5.67 / 19.9 | 0.1 | 5.87 / 98.4 / 215 | 3.31 / 6.88 / 114 | 0.1 |
| New 1 | 4.22 / 9.03 / 34.0 | 2.70 / 6.23 / 24.5 | 0.1 | 4.38 / 96.5 / 173 | 2.72 / 6.31 / 113 | 0.1 |
| Old 2 | 5.70 / 11.2 / 41.7 | 3.31 / 6.66 / 12.6 | 0.3 | 6.54 / 99.0 / 220 | 3.72 / 8.11 / 113 | 0.2 |
| New 2 | 4.10 / 7.75 / 25.7 | 2.59 / 5.46 / 12.0 | 0.0 | 4.25 / 94.0 / 166 | 2.61 / 6.11 / 115 | 0.0 |
| Old 3 | 4.93 / 10.1 / 40.0 | 2.94 / 6.09 / 11.7 | 0.1 | 6.13 / 99.4 / 203 | 3.55 / 7.63 / 117 | 0.1 |
| New 3 | 4.84 / 8.65 / 26.7 | 3.02 / 6.03 / 15.1 | 0.2 | 4.29 / 92.9 / 173 | 2.67 / 6.16 / 118 | 0.1 |

Every run with a killed leader met the limits. Every run with a paused one missed the writes' limit, since the pause is more than 1% of so short a run. No whole minute held a fault.
