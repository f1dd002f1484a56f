# The figures of 0.5.0

[The manual](manual-0.5.0/README.md) has the verdicts, and [earlier releases' pages](figures-0.3.0/README.md) are kept here. This is the one sitting of `cc6cddd6`, profile-guided, on 32 cores.
0.4.0 (`4021efe`) and `baseline` were plain builds. Nothing was repeated. No request failed, and no answer was wrong.

## Every long run, in order

Waits are median/slowest 1%/longest, in ms. Each is a minute, after 5 s of warming up.

| Server | A second | Writes | Lookups | Lag | Steal, % | Limits |
|---|--:|---|---|--:|--:|---|
| 0.5.0 | 80,000 | 7.38/18.4/86.8 | 4.06/10.7/28.1 | 25 | 3.5 | **Missed**: lookups were over in 19 seconds |
| The same cluster | 60,000 | 5.17/10.9/52.9 | 3.07/7.24/45.2 | 34 | 0.6 | Met |
| 0.4.0 | 25,000 | 3.35/7.03/30.3 | 4.9/9.86/31.5 | 28 | 0.1 | Met |
| 0.5.0 | 80,000 | 5.48/13.3/60.3 | 3.18/9.38/72.3 | 44 | 0.2 | Met |
| 0.4.0 | 25,000 | 3.36/7.19/39.5 | 4.89/10.1/42.6 | 20 | 0.1 | **Missed**: lookups in 13 |
| 0.5.0 | 80,000 | 5.58/10.6/34.8 | 3.25/6.71/24.8 | 25 | 0.4 | Met |
| 0.4.0 | 25,000 | 3.32/7.03/30.2 | 4.84/9.86/33.5 | 23 | 0.1 | Met |
| `baseline` | 25,000 | 2.1/484/634 | 0.31/4.65/25.6 | 29 | 0.5 | **Missed**: writes in 30 |
| PostgreSQL | 12,000 | 2.98/44.2/117 | 0.46/1.43/7.65 | 51 | 0.0 | **Missed**: writes in 47 |
| 0.5.0, five minutes | 64,000 | 5.45/11.1/57.1 | 3.23/7.28/43.5 | 40 | 0.9 | Met |
| 0.5.0, careful with logins | 56,000 | 7.31/16/54.8 | 3.91/8.86/35.1 | 31 | 0.7 | Met |

In the turns and the five minutes, 0.5.0's log replicas peaked at 530 MiB, and its projections at 948. The manual has each short run of [saturation and lookups](manual-0.5.0/main-job.md#saturation), and of [the leader's faults](manual-0.5.0/recovery.md#the-leader).

## What they do not show

- The number has little room: one minute at 80,000 missed, and another came within 0.7 ms. [A busy host](number-and-host.md) halves the ceiling.
- Each turn's faults ran at 70% of that turn's rate, so the first pair had 42,000, not 56,000.
- A killed leader's floor is missed by 0.7 ms. [Earlier pairs](one-failing-machine.md) met it by 8 and missed it by 7, so the builds cannot be told apart.
- Lookups were 1.79 and 1.67 times 0.4.0's, where [an earlier sitting](lookups-first.md#the-profile-guided-build) gave 2.02 and 1.93. One build's six runs came before the other's, so a change in the disk would show as a difference.
- PostgreSQL had a tenth of the data. By a trial of 200,000, five copies of 10 million and their WAL would have filled the disk. It and `baseline` were not tried lower, so neither has a number.
- Time ran out before two more careful minutes, the archive at 85%, exponent 1.01, reading first, and `serving`. The CPU row is from an earlier build on a busy host.
  Reading first has only [4 s at 25,000](lookups-first.md#a-dispense-that-reads-first), and the archive only [saturation on a busy host](large-runs.md#the-number-with-everything-on).
