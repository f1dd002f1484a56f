# Gathering witnesses' messages

**Problem.** One machine [saturates](serving.md) at 145,000 a second, against 0.4.0's 170,000, and 1.2 times that is wanted. A witnessed read makes up to ten packets,
which were thought to take 3.5 of the 26 usable cores.

**Result.** Nothing here was kept. **Wrong guess:** that those packets are most of the gap. With no record sent or awaited, the ceiling was only 159,000, and 100,000 a second
took 2 cores less. That bounds every way of gathering them. To reach 204,000, a transaction must cost 127 µs, and without witnesses it still costs 162.

## Each change by itself

All 17 nodes and the load shared 32 cores, of which the host took at most 0.1. Each figure is one run of 5 s, on a new cluster with a million prescriptions.
Waits are the slowest 1%, in ms. The 131 was the machine's first run.

| Setting | Change | Saturated, thousands | At 100,000: cores | Writes | Lookups |
|---|---|---|---|---|---|
| | As it is | 131, 146, 147 | 22.7, 23.1, 22.6 | 16.9, 16.7, 15.7 | 7.7, 7.4, 7.1 |
| `X11=1` | No record is sent or awaited, only to measure | 159 | 20.8 | 9.1 | 2.7 |
| `X1=1` | One chunk out at a time | 144, 152 | 22.5, 22.4 | 13.8, 12.3 | 9.2, 8.4 |
| `X2=1` | On a busy link, records and acknowledgements wait for its next packet | 141, 148 | 22.9, 22.6 | 15.0, 14.4 | 9.2, 9.4 |
| | Those two | 149 | 22.3 | 13.2 | 16.0 |
| `X4=24` | Two witnesses hear only on the beat | 146 | 22.0 | 11.4 | 7.3 |
| `X9=4000` | A ring syncs at most every 4 ms | 147 | 22.8 | 12.7 | 9.2 |
| `X5=400` | A crowded projection's links nap for 0.4 ms before they sleep | 144, 153 | 22.6, 22.4 | 12.8, 15.2 | 7.4, 7.3 |
| | All five | 154 | 21.3 | 15.1 | 21.5 |
| `X6=700` | Its writers nap for 0.7 ms | 145 | 22.6 | 15.3 | 6.7 |
| `X7=300` | A log replica's links nap for 0.3 ms | 143 | 22.1 | 16.6 | 7.9 |
| `X12=2000` | The leader's batches are never under 2 ms apart | 143, 152 | 22.6, 23.1 | 12.7, 15.4 | 6.9, 8.1 |
| `X10=3` | A flush every 3 s, not 1 | 139 | 23.2 | 19.7 | 10.7 |

No single change moved the ceiling beyond the noise. Whatever holds a record back helps writes and hurts lookups, whose limit is the nearer one.
Three witnesses looked good in one run, but were worse in [earlier ones](witness-speed.md#each-change-by-itself), and leave no slack.

## A whole minute

Short runs flatter: they meet the limits at 100,000, and a minute over 10 million prescriptions does not. These ran in this order on one cluster, which was restarted between them and grew.
A fifth run ended with no figures when the disk filled. In these four no request failed, and no answer was wrong.

| At 100,000: median / slowest 1% | Cores stolen | Writes | Lookups |
|---|--:|---|---|
| As it is | 0.11 | 12.1 / 41.9 | 4.8 / 14.2 |
| A projection's links and writers nap | 0.07 | 11.4 / 32.5 | 4.9 / 11.7 |
| The same | 0.03 | 12.6 / 38.7 | 5.0 / 13.5 |
| As it is | 0.02 | 12.3 / 43.2 | 4.8 / 14.7 |

Naps took about a seventh off both tails, in two runs, and still missed the limits. Before they are kept, time what they may slow: a rebuild, a large entry and a leader's failure.

Three minutes at 80,000, on `ec33016` and another machine, all **missed**. The host took 6.1, 8.1 and 3.8 cores. They acknowledged 63,000, 57,000 and 81,000 a second,
and writes waited for seconds. No request failed, and no answer was wrong. That rate has not had a minute on a calm host.

## What is left

Without witnesses, the 162 µs are 61 on the writers' threads, 22 in the load tool, 21 on the projections' links, 18 in flushing, 13 on the log's links and 11 in applying.
So the writers' threads come first for the ceiling. For the number, find what nearly doubles the median write in the long runs. Merges and rows that are not cached are guesses.

## The experimental build

It is `experiments/saturation/gathering.patch`, on `e85a7f3`.

```sh
python3 experiments/saturation/threads.py target/release/daybook 'X1=1 rate=100000 seconds=5'
```
