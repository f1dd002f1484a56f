# Fewer wakes

**Problem.** At 25,000 a second the median write took 3.2 to 3.6 ms, of which the sync was 0.5. Most of the rest was threads waking each other.
The aim was 0.7 times that, and at least 0.85.

**Result.** Two changes were kept: the thread that has a message writes it, and writers stay longer on the links' thread. Together they gave about **0.8 times** the median.
They cost something: the slowest 1% of writes rose from 6 to 8 ms to between 12 and 20. The ceiling did not move. **0.7 was reached only by settings that miss the limit of 25 ms.**

## Method

All 17 nodes and the load shared a 32-core AMD EPYC virtual machine, with 300,000 prescriptions. An [experimental build](../experiments/fewer-wakes/README.md) changed its settings every
one or two seconds, in a shuffled cycle. Each figure is the median of three or four such turns, and figures with commas between them are from separate runs. Waits are median / slowest 1% in ms.
No request failed, and no answer was wrong. Short turns can miss what builds up over a minute, and no whole minute was run.

The hops come from [metrics](../docs/operations.md#where-a-writes-time-goes) that were added for this. A queue is timed by adding up its length over time, so no proposal carries a clock reading.

## Each change by itself

The host took at most 0.2 cores.

| At 25,000 | Writes | Lookups' median | Context switches a transaction | From closing a batch to its commit, µs |
|---|---|---|---|---|
| As it was | 3.64 / 7.3, 3.22 / 6.2 | 2.45, 2.21 | 6.7, 7.1 | 1,505, 1,322 |
| **A log replica's threads write their own messages** | 3.34 / 12.1, 3.03 / 6.2 | 2.25, 2.12 | 6.4, 7.2 | 1,362, 1,122 |
| **One serving thread** | 3.10 / 7.1, 2.90 / 6.8 | 2.19, 2.07 | 4.9, 5.1 | 1,338, 1,278 |
| Both | 3.05 / 10.2, 2.73 / 13.3 | 2.18, 1.95 | 5.1, 5.4 | 1,284, 1,087 |
| Feeds gather for 5 ms | 3.59 / 6.8, 3.27 / 6.5 | 2.33, 2.14 | 6.7, 7.0 | 1,463, 1,345 |

| Both, and one more change | Median write | Slowest 1% |
|---|---|---|
| None | 2.91, 2.73, 3.06 | 12, 9, 16 |
| **`db-order` writes only the appends, and leaves the verdicts** | 2.66, 2.57, 2.65 | 12, 20, 12 |
| **A projection's threads write their own messages** | 2.83, 2.68, 2.76 | 14, 16, 12 |
| A follower syncs on the sockets' thread | 2.57, 2.59, 2.70 | 9, 11, 12 |
| The same, once a spare has taken the sockets | 3.04, 2.77, 2.92 | 9, 20, 14 |
| The leader's gap is 0.7 ms, not 2 | 2.50, 2.37, 2.62 | 65, 38, 31 |
| Batches are at least 1.5 ms apart | 2.91, 2.86, 3.04 | 5, 5, 6 |
| The core is stepped on any thread until it is 70% busy | 2.75, 2.64, 2.73 | 18, 14, 11 |
| Rings do not wait for the log's write | 2.90, 2.79, 3.00 | 74, 83, 70 |
| No rest until the entries' time, only to measure | 2.81, 2.69, 2.87 | 9, 10, 16 |

All the bold rows together took 2.92 / 12.5 against 3.66 / 7.6, on a later build that had the straight path. In a second such run the host took 5 to 9 cores, and they lost: 15.2 / 46 against 12.1 / 26.

| Saturated; the host took 2 cores in the third run | Thousands a second | Lookups |
|---|---|---|
| As it was | 109, 121, 87 | 7.8 / 26, 6.9 / 23, 9.7 / 32 |
| **A log replica's threads write, but for the verdicts** | 121, 119, 94 | 6.4 / 20, 6.7 / 26, 10.6 / 49 |
| Feeds gather for 5 ms | 117, 109, 90 | 7.5 / 25, 8.2 / 25, 9.9 / 37 |
| One serving thread | 111, 113, 92 | 5.2 / 15, 4.4 / 9, 6.6 / 13 |
| That, with 24 writers a turn | 118, 126, 105 | 8.4 / 22, 7.9 / 22, 11.0 / 25 |
| That, with 64 | 132, 132, 105 | 14.5 / 36, 15.1 / 31, 19.7 / 45 |

## When writers leave the links' thread

The plan was 85% busy. But that thread's share grows slowly, since it does more at each wake as the load rises. It was 64% at 25,000, 79% at 60,000 and 97% at saturation.
At 60,000 one thread already missed the writes' limit, with a slowest 1% of 28 and 30 ms against two threads' 16 and 20. At 75,000 it was 46 and 50 against 11 and 13.
So they leave at 80%, once two reviews in a row have found that.

A closed loop of lookups leaves the thread idle during each sync, so it might never reach 80%. The readers' own turns are therefore timed, and the thread is also given up once those take a quarter of it.

**Wrong guess:** my first rule limited everything but the writers' turns to half of the thread, and let writers return below 70%. At 25,000 it left nine to twelve of the twelve projections on two threads, and gained nothing.
The present rule was derived from the shares above. **It has not been timed itself:** the tables force the number of threads.

## What was left out

- **Gathered feeds** gained nothing at any rate, and would delay fresh reads.
- **A follower's sync on the sockets' thread** gains 0.15 to 0.35 ms, but a hung disk then silences it. Handing the sockets to a spare first is safe, and costs the wake that was to be saved.
  A spare that is woken only when a sync is late would keep the gain. It needs a runtime that a second thread can take over, which was not built. `hung_disk_silences_follower` guards the rule.
- **More writers a turn** raise one thread's ceiling, and took the lookups' slowest 1% at 75,000 from 8 ms to 15.
- **A shorter gap between batches** is the quickest way to the median, and the tail pays for it. With two threads it gave 2.92 / 8.1 against 3.36 / 6.9, but at 75,000 a gap of 1 ms took the slowest 1% from 15 ms to 27.

**Not explained:** why the slowest 1% grows with the number of syncs a second. I first blamed the line of writers, but turns that grow with its length, and less patience, did not help. Turns of 12 or 24 gave 8 to 9 ms, which is worth another look.
The disk took 16,000 writes a second as it was, 18,500 now and 23,000 with the short gap. My guess is that it stalls briefly at such rates, and that one serving thread clears the backlog more slowly than two.
One sync for the log and the ring would halve those writes, and is the next thing to try.

## Afterwards

The shared wait of lookups was taken out again, because it widened [S96](bugs/S96-answer-outlasts-revoke.md). It came back once [all replies passed one gate](one-owner-of-replies.md).

The rule for leaving the links' thread and the length of a turn [were changed later](writers-turns.md), which brought the slowest 1% back down.
