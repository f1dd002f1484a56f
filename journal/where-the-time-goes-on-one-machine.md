# Where the time goes on one machine

**Result.** At full size, 100,000 transactions a second still miss the limits. The slowest 1% of writes took 37 ms, where 25 is allowed, and of lookups 14, where 10 is.
**Threads waited for 15 cores while 6.7 stood idle.** Holding the serving threads to cores of their own halved the writes' slowest 1%. That was tried from outside, and is not in the product.

All 17 nodes and the load shared 32 virtual AMD EPYC cores and one virtual disk, over loopback, in a plain release build. The host took nothing unless that is said.
The table is one minute on 10 million prescriptions, after 60 seconds at the same rate, with the three changes below. No request failed and no answer was wrong, in any run on this page.
[`probe.py`](../experiments/where-time-goes/README.md) took the figures. [Separate machines](where-the-time-goes.md) have their own table.

## The limit

| Six million transactions | Seconds | How it was counted |
|---|--:|---|
| As run | 60 | They kept 24 cores busy, which is 240 µs each |
| The least that the cores need | 13 | An estimate of 64 µs each, on 30 cores, with two left for lookups. That is 22 for the clients' packets, 5 for TLS, 10 for SQL, 3 for the load tool, 14 for twelve stores and 10 for the log |
| The least that the disk needs | 35 | It took 3.1 kB for each, and [keeps up about 530 MB a second](fewer-runs.md#what-the-disk-does). Merging had hardly begun, and adds about 1.2 kB, which makes 49 s |

So the run took 4.7 times what the cores need. With today's formats, this one disk would stop a lasting load at about 125,000 a second, by arithmetic.

## A request

| Milliseconds | Typical | Slowest 1% |
|---|--:|--:|
| **A write, as the client saw it** | 10.2 | 37.1 |
| Queued for the leader | 0.88 | |
| Until its verdict | 4.98 | |
| Of that, in the leader's draft | 0.84 | |
| Of that, until a majority had synced it | 2.66 | |
| Of that, one sync | 0.68 | |
| **A lookup** | 4.64 | 14.2 |
| Until its record was safe | 3.10 | |

The bold rows are medians. The hops' timers give only means, so their slowest 1% is not known. About 4 ms of a write is left for the load tool, the sockets and the writers' thread.
No projection's lag passed 77 ms. Waits were not kept for each projection, so the table cannot say whether some were always last.

## The cores

| Threads | User | Kernel | Waiting for a core | Largest parts, in cores |
|---|--:|--:|--:|---|
| Writers' | 4.76 | 1.81 | 2.60 | No function has over 0.26 |
| Projections' links | 1.67 | 1.48 | 2.53 | They take 28,500 turns on a core a second |
| Readers' | 1.14 | 0.53 | 1.21 | |
| Flushing | 1.55 | 0.49 | 0.87 | Coding words 0.54, copying to the system's cache 0.31, sorting 0.23 |
| Comparing | 1.56 | 0.27 | 1.34 | Decoding 0.32, SHA-256 0.26, sorting 0.10, clearing new pages 0.11 |
| Applying | 1.18 | 0.17 | 0.81 | SHA-256 0.39, adding to the tail 0.35 |
| The projections' others | 0.12 | 0.10 | 0.36 | |
| The leader's | 0.73 | 0.61 | 1.06 | |
| Four followers' | 1.74 | 1.59 | 2.65 | |
| The load tool's | 0.76 | 1.75 | 1.63 | |
| **All** | **15.2** | **8.8** | **15.1** | |

Of the kernel's time, 2.6 cores were soft interrupts, which deliver packets. Another 6.2 cores were idle, and 0.5 were idle while a thread waited for the disk.

## Why the slowest were slow

No event set the tail. Every second's slowest 1% of writes was between 25 and 52 ms.

| Seconds | Writes' slowest 1% | Flushing, cores | One sync | Until the verdict | Idle cores |
|---|---|---|---|---|---|
| The seven slowest | 42 to 52 | 1.9 to 2.8 | 0.61 to 0.79 | 4.4 to 6.2 | 6.1 to 7.0 |
| The two quickest | 25 | 1.1, 1.4 | 0.60, 0.53 | 4.5, 4.2 | 7.0 |

The log's mean moved by 2 ms and the disk's by 0.2, while the tail moved by 25. It is worst when many stores flush at once.
The kernel [leaves about six cores idle](serving.md#the-idle-cores) under any load that sleeps, so a woken thread often shares a core with a busy one.

## Placing the threads

Each placement was set from outside, in shuffled turns within one run. The waits are the median of nine seconds at 95,000 a second, on a million prescriptions.
Saturation is the mean of six seconds of another run, whose stores grew meanwhile, so it is rough.

| Placement | Writes: median / slowest 1% | Lookups' slowest 1% | Saturated, thousands a second |
|---|---|--:|--:|
| As it is | 9.4 / 30.4 | 12.0 | 130 |
| **Each writers' thread is held to a different core, and all others are free** | 7.9 / 19.2 | 9.3 | 151 |
| **And each projection's links and readers to another** | 7.3 / 14.2 | 8.5 | 145 |
| The writers are held, and only background threads may join them | 7.9 / 19.1 | 13.5 | 146 |
| Each projection is held to two cores, and the rest to eight | 10.6 / 36.8 | 24.4 | 139 |
| The same, with one of the two for its writers | 10.4 / 50.5 | 31.4 | 136 |
| Background threads are held to six cores, and the rest to 26 | 8.5 / 28.1 | 11.1 | Not sampled whole |
| Background threads have the idle priority | 7.1 / 23.2 | 9.4 | 151 |

**Wrong guess:** that background work needs cores of its own. What helps is keeping the busy serving threads apart from each other, while everything else stays free to move.
The idle priority helps too, but it [once starved a thread that held a lock](background-budget.md#the-choice).

## What was changed

| Change | What it gained |
|---|---|
| A history's sources pass the versions outside its window themselves, without the heap | Comparing took 1.08, 1.09 and 1.10 µs an entry, against 1.19, 1.15 and 1.16, side by side in `store_fill` on a crowded machine |
| The comparison earns more of a core from 2 s behind, not from 10. A burst's first ten seconds are still excused | Timed only with the next |
| A flush counts its waits for a core or the disk as rest | With both, the comparison ended 13 s behind against 30, and 12 against 19 at 95,000 on a million prescriptions |

Those last runs were on different machines, once each, and not in turn. The older build lost 0.5 and 0.1 cores to the host, and its writes took 32.5 / 248 and 9.4 / 33.8 ms.
So no gain in the waits is claimed. Comparing now takes 1.8 cores instead of 1.6, probably since less of it is put off.
With 2.5 cores stolen, the older build fell seconds behind its clients, and its comparison ended 72 and 113 s behind. The new one has not been tried on such a host.

## What stands in the way

- **Placement.** Its result came too late to be built and tested for 0.7.0. A held thread cannot leave a core that another program keeps busy, and two clusters on one machine would choose the same cores.
  So it needs a rule for when to hold and when to let go. A serving thread also hands its work to a spare when it waits for the disk, and the core must go with the work.
- **The comparison cannot end as close as 0.6.0's 6 s** while a burst [flushes every six seconds](fewer-runs.md). It reads flushed files, and an entry reaches one about 4 to 10 s after it is applied, by arithmetic.
  Flushing every second brings back the merges, and with them the disk's stalls.
- **Comparing sorts the tail.** Its profile has the tail's sorting and new pages, about 0.25 cores. The likely cause is a peer that has flushed first, and asks about entries that are still in memory here.
  The answer is then kept, so those entries' files wait for a pass. Answering only after the flush would mend both, and was not built.
- **The stores have no large cost left.** Applying, flushing and comparing take 5.2 cores, and their largest part is 0.54. Serving takes 11.4.
- **A lasting load must merge.** Five minutes with a large merge were not run.
