# Failures and recovery

```sh
scripts/benchmark --rates 40000 EXPERIMENT
```

Each figure is one run of 6 s, in ms. No request failed. A killed leader did not return inside its run.

## The leader

On [the number's clusters](main-job.md), at 42,000, 56,000 and 56,000 a second.

| Experiment | Longest write | 0.4.0's | Longest `AS OF` | 0.4.0's |
|---|---|---|---|---|
| `kill-leader` | 21.1, 30.2, 24.4 | 23.7, 21.4, 32.2 | 10, 14, 12 | 27, 25, 33 |
| `pause-leader` | 150, 150, 155 | 171, 160, 149 | 16, 29, 17 | 178, 175, 174 |

In 16 s of `crowd` on the last, 9,000 logins caused an election, and a write of 2,548.

## Other faults

These had a million prescriptions. Their 40,000 a second is less than the 70% of the number that the floors ask for.
Rows are from `d6e8b041`, with under 1% steal, or if starred from `0ca5276d`, with 2 to 9%.

| Experiment | Writes' 1% | Lookups' 1% | Longest write |
|---|---|---|---|
| Calm: `ladder` | 7.9, 7.2, 7.8 | 4.8, 4.5, 4.7 | 15, 41, 36 |
| `kill-follower` | 9.9, 8.4, 7.7 | 6.2, 5.3, 5.1 | 62, 15, 25 |
| `slow-follower` | 10.2, 9.9, 8.6 | 6.9, 6.7, 5.9 | 24, 20, 28 |
| `empty-projection` | 12.1, 14.4, 12.6 | 6.9, 7.8, 7.9 | 26, 36, 37 |
| `large-entry` | 637, 686, 693 | 201, 194, 144 | 711, 773, 773 |
| Calm* | 12.5, 38.3, 10.2 | 7.7, 23.5, 6.2 | |
| `pause-feeder`* | 75.3, 12.9, 10.4 | 137, 8.0, 6.6 | |
| `empty-follower`* | 255, 18.4, 12.6 | 630, 13.0, 9.1 | |
| `cut-leader`* | | | 307 |

At 200 Mbit/s, 60 MiB crossed a link 1.05 times (`scripts/recovery DAYBOOK DIR 200 0 large-entry`).
[Seven years](../../docs/performance/seven-years.md#new-nodes-and-restores) has the times of emptied and lagging nodes.
