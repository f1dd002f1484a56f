# Lookups first, and what else was left of the ceiling

**Problem.** One machine [saturates](gathering.md) at about 145,000 a second, and 204,000 is wanted.

**Result: still missed.** Three changes were kept. On a projection of one thread, a saturated lookup's slowest 1% fell from 39 ms to 10.
With `up`'s two threads they save about 0.5 of 26 cores, and the ceiling moved by less than the noise.

All 17 nodes and the load shared 32 cores. Each figure is one run of 4 s on a new cluster with a million prescriptions, unless said, and not of the profile-guided build.
There were two machines, and the second was about 8% slower. Waits are median / slowest 1% in ms. No answer was wrong.

## The roofline

| Saturated at 141,000, first machine | Cores | µs a transaction | Turns on a core, thousands a second | Of its time |
|---|--:|--:|--:|---|
| Writers' threads | 8.7 | 62 | 6 | A quarter is the kernel's sockets; no function has over 6% |
| Projections' links and lookups | 4.1 | 29 | 20 | A third is the kernel's |
| Load tool | 3.1 | 22 | 7 | 70% is the kernel's |
| Log replicas' links | 2.6 | 18 | 10 | 40% is the kernel's, and 15% is copying |
| Flushing, twelve times | 2.4 | 17 | 12 | 38% codes words |
| Log replicas' other threads | 1.9 | 13 | 21 | |
| Applying, twelve times | 1.8 | 13 | 4 | A third is SHA-256 |
| Comparing | 0.8 | 6 | 2 | |
| **Everything** | **25.9** | **184** | **82** | |

The clients' packets alone take 30 µs at their two ends, and twelve checks of the chain take 4. That allows 760,000 a second on the 26 cores that [can be used](serving.md#the-idle-cores).

**Wrong guess:** that wakes and hops are the cost at saturation. There is already little more than half a turn for each transaction, and a writers' thread serves 23 in each.

One projection alone, on a busy machine of the same kind, took 29 µs on its writers' thread with 250 connections, and 42 with 3,000. So much of the 62 is the machine's
3,000 connections going cold. No one structure holds that: the largest parts were the kernel's sockets, and then prefetching, at 1.9 µs.

## Each change by itself

| Saturated, second machine, two runs | Thousands a second | Flushing: cores running + waiting | Links and lookups: cores |
|---|---|---|---|
| As it was | 122, 132 | 2.55 + 2.8, 2.50 + 2.9 | 4.17, 4.21 |
| **Tags in the tail** | 134, 134 | 2.53 + 3.0, 2.56 + 3.4 | 4.15, 4.06 |
| **And steps of 4,096 versions, not 512** | 142, 132 | 2.14 + 1.6, 2.17 + 1.7 | 4.01, 4.11 |

**Tags.** A scan of one patient passed over 24 bytes for each version in the tail, and the 32nd such scan sorted the tail. It now passes over two. The main job
seldom reads the tail so, and gains about 2% of those threads. A scan of the tail now also prefetches its rows, which was switched with the tags.

**Longer steps** take 15% off flushing. It rests after each, and probably finds its dictionary cold. The short ones were [chosen on machines of 4 cores](tails.md), before the links had
short slices. Those machines were not tried again.

**A line for writers.** On the links' thread, a woken writer now waits in a line, which lets six on whenever nothing else can run. That is every projection under a light load.

| | Saturated: thousands a second | Lookups | At 100,000: writes | Lookups | Serving's cores |
|---|---|---|---|---|---|
| First machine: two threads | 141, 146, 132 | 7 / 21 to 26 | 6 / 14, 8 / 24 | 3.4 / 6.5, 3.8 / 9.5 | 11.7 |
| One thread | 145 | 17 / 39 | 6 / 17 | 3.9 / 14.0 | 10.3 |
| Second machine: two threads | 142, 132 | 7 / 25 | 8 / 21, 10 / 22 | 4.1 / 9.3, 3.9 / 8.9 | 11.8 |
| One thread, **with the line** | 126, 129 | 5 / 10 to 11 | 7 / 38, 10 / 47 | 3.6 / 7.5, 4.1 / 12.7 | 11.1 |

I had hoped to give `up` one thread for each of twelve projections. But that thread is the limit, and the line costs it most of what one thread had saved. So `up` keeps two.

## What did not help, or was not kept

| First machine | Saturated, thousands | At 100,000: cores | Writes | Lookups |
|---|---|---|---|---|
| As it was | 141, 146, 132 | 22.5, 22.9 | 6.3 / 13.9, 8.1 / 23.5 | 3.4 / 6.5, 3.8 / 9.5 |
| Each writers' thread has a core to itself | 149 | 22.5 | 6.6 / 12.2 | 3.5 / 6.8 |
| Each projection is held to two cores, and the log to the other eight | 154 | 21.4 | 6.0 / 11.1 | 3.1 / 6.2 |
| The same, with one of the two for its writers | 158 | 21.6 | 6.0 / 10.6 | 3.2 / 6.5 |
| Writers' threads poll, and never sleep | 143 | | | |
| TCP's `reno` for `bbr` | 136 | 23.1 | 7.8 / 20.8 | 3.8 / 8.8 |

Naps of 2 ms for writers, and lower priorities for them, ran while the host took 1 to 7 cores, and show nothing.

Not built: one filter over each eight flushes, which by the profile would save under 1% of the machine; and comparing less while clients crowd in, which would leave new rows unchecked.

## A bound on the wait

A tester filled one thread with 64 pipelining readers, beside 600 writers. Turns became so rare that the median `UPDATE` took 6.4 s, in a debug build on a crowded machine, and then the writers were shed.
So every writer who has waited 50 ms now goes on the next turn. The same test then gave 0.22 s and shed nobody, though the machine was a third as crowded. Its effect at saturation has not been timed.

## The profile-guided build

This was a third machine, whose host was busy, and before that bound. 0.4.0 is a plain release build, as it was shipped. Runs took 5 s, in turn, and no answer was wrong.

| Saturated | Thousands a second | Cores stolen | Lookups' slowest 1% |
|---|---|---|---|
| 0.4.0, which answered 40 to 60% of the lookups | 141, 93, 109 | 1.2, 3.5, 1.1 | 3,573, 5,108, 4,530 |
| Guided | 133, 99, 96 | 1.5, 1.5, 2.0 | 28, 60, 61 |
| And each projection is held to two cores | 129, 115, 110 | 3.0, 0.4, 1.3 | 25, 41, 36 |

In each round, whichever of the last two lost less to the host was ahead. So these runs neither confirm nor refute the 8% that holding gained on the first machine.
It stays out of `up`: it could only help nodes that share a machine, and a held thread cannot leave a core that other programs keep busy.

```sh
python3 experiments/saturation/threads.py DAYBOOK server=OLD_BINARY '' cores=2
```

| Lookups a second, on one projection, three runs of 2 s | 0.4.0 | Guided | Medians' ratio; twice is wanted |
|---|---|---|--:|
| 1 client | 589, 549, 584 | 1,241, 1,182, 1,158 | 2.02 |
| 64 | 22,549, 21,409, 21,352 | 46,177, 41,352, 41,365 | 1.93, **missed** |

## A dispense that reads first

These are `daybook bench --read-first` on the second machine, not guided, for 4 s each. The first reads' own waits were not kept, so that limit is still to be judged.

| Offered and acknowledged | Writes, after their reads | Lookups | Cores |
|---|---|---|--:|
| 25,000 | 4.9 / 9.1 | 3.1 / 6.1 | 22.3 |
| 60,000 | 21 / 70 | 6.1 / 36 | 26.8 |

## Looked at, with little to gain

- **A request id, a reason, a foreign key and 250 logins** took one projection's writers' thread from 29 µs a transaction to about 56, on a busy machine and under a profiler. No added part had over 5%.
- **Comparing** already reads each new row once, since it keeps its summaries for its peers' questions.
- **A connection's future** is 3.9 kB, which leaves little to cut from what is prefetched.

## A whole minute at 60,000

At `e8c6eeb2`, an ordinary release build on a million prescriptions, **all three runs missed the limits.** No request failed, and no answer was wrong.

| Cores stolen by the host | Writes' median and 1%, ms | Lookups' |
|--:|--:|--:|
| 3.1 | 14.5 / 48 | 7.0 / 25 |
| 1.9 | 9.7 / 121 | 5.2 / 48 |
| 1.2 | 7.0 / 85 | 3.9 / 30 |

The medians follow the stolen time, and the tails do not. No older build ran in turn, so a regression is possible and not shown. The longer flush steps, the timelines and the line are the changes to try apart.
[On a calm host](number-and-host.md), a later build met the limits.
