# The main job after the wrong answers were fixed

No change up to `95f3f32b` aimed at the main job's speed. This run checks that it still gives right answers, and costs what it did.

Plain release builds of 0.6.0 and `95f3f32b` ran in turn, on 32 AMD EPYC cores, with 5 log replicas and 12 projections. The newer load tool drove both.
Each run was `scripts/benchmark --preload 1000000 --rates 25000 --seconds 60 cost`, and then `--preload 300000 --rates 250000 --seconds 8 ladder`. The sync time was not measured.

| Build | Stolen cores | Writes, median / slowest 1%, ms | Lookups, the same | Projections' CPU for a transaction, µs | Acknowledged at saturation |
|---|--:|---|---|--:|--:|
| 0.6.0 | 1.1 | 4.4 / 17.5 | 2.8 / 11 | 452 | 103,458 |
| New | 5.2 | 26.9 / 115 | 37.5 / 2,903 | 383 | 102,704 |
| 0.6.0 | 3.3 | 9.7 / 47.3 | 5.8 / 38.1 | 435 | 115,702 |
| New | 2.9 | 9.4 / 46.3 | 5.5 / 27.4 | 437 | 113,466 |
| 0.6.0 | 4.2 | 12.4 / 87.1 | 7.5 / 108 | 429 | 95,084 |
| New | 3.6 | 11.5 / 77.3 | 6.8 / 71.1 | 427 | 99,281 |

No request failed. Each minute checked about 619,000 answers, and none was wrong.

No run met the limits, on either build. The median write rose with the stolen cores, in exact order over all six runs. So these runs neither show nor rule out a small change in speed.

**A lead.** In the second run, the slowest lookups took 3 s while writes took at most 234 ms. It lost the most cores, but the new batches of reads are also on that path. It was [traced later](background-budget.md#lookups-of-three-seconds) to lookups that queue on their connection.
