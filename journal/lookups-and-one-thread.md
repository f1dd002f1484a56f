# What bounds lookups, and sharing a thread sooner

**Problem.** Against 0.6.0, lookups at saturation stood at 1.05 times, where the floor is 1.25. Transactions at saturation stood at 1.23 times, where it is 1.3.

**Result.** Lookups are at **1.30 times**, which meets the floor and misses the target of twice. Transactions were at only **1.14 times** in the last comparison, which misses the floor and is below the earlier figure.
The lookups' slowest 1% in that overload is also worse than 0.6.0's. Two drivers that read the present from many clients gained nothing. No answer of the load tool's was wrong.

| In turn, three times each | 0.6.0 | `71f4e176` | Medians' ratio |
|---|---|---|--:|
| Thousands of lookups a second, from 32 clients on each of 12 projections | 117 (0), 108 (0.7), 114 (0.1) | 148 (0.1), 151 (0.3), 146 (0) | 1.30 |
| Thousands of transactions a second at saturation | 126 (0.1), 124 (0.3), 131 (0.1) | 140 (0.1), 156 (0.2), 144 (0.5) | 1.14 |
| The lookups' slowest 1% meanwhile, ms | 20, 23, 21 | 85, 37, 53 | 2.5 |
| Reads of one key in the present, on one projection: pgbench with 1 client | 833, 801, 786 | 965, 993, 987 | 1.23 |
| With 64 clients | 24,805, 24,819, 23,906 | 25,701, 22,276, 25,082 | 1.01 |
| psycopg, in 16 processes | 8,235, 7,682, 7,597 | 8,226, 7,777, 8,158 | 1.06 |

Stolen cores are in brackets. The new build has every change since 0.6.0, not only those on this page.

## Method

All nodes and the load shared a 32-core AMD EPYC virtual machine, with 300,000 prescriptions and plain release builds. Each of four sittings had a fresh machine, so only figures from one run compare well.
Saturation in the table above is `scripts/benchmark --preload 300000 --rates 250000 --seconds 8 ladder`. Lookups had the load of that script's `lookups`, with one thread for each projection.
Their rate was taken from `daybook_sql_reads_total`, as the median of four turns of a second. Single changes were switched in an experimental build, as in [the earlier trials](../experiments/fewer-wakes/README.md).

## Where a lookup's time goes

**Wrong guess:** that 32 clients wait for the witnesses' syncs, and leave the thread idle. The thread was 96% busy, at 89 µs a lookup. Leaving the rings' sync out, only to measure, gave 138,000 against 130,000.

This is a profile of that thread, on a crowded Intel machine. It had fewer records to a chunk, which overstates the witnesses' part.

| Part | Share |
|---|--:|
| Messages to and from witnesses, and the task that sends them | 33% |
| The client's socket and TLS, with `epoll` | 23% |
| The query, the store and making its record | 20% |
| The wait for the record, with its two timers | 4% |
| Messages, portals, arguments, rows and the connection's task | 20% |

**The least that it could need.** By callgrind, a lookup took 55,000 instructions in its connection. About 30,000 are the store's search, the row, the arguments, the record and TLS, which any path needs.
With chunks of 30 records, from 128 clients, the thread took 69 µs. I put the kernel's part of that at 25 to 30, since the load tool takes 27 for the same packets and little else. So the least is about 50 µs, or twice 0.6.0's rate, and only if witnesses cost nothing.

**A straight path for lookups was not built.** It could skip about 4,500 of those instructions, by my estimate 4% of the thread. It would add a second way for rows to leave, with a shadow to match.
`RETURNING` and identity columns stay on the general path too.

## Lookups: each change by itself

| Medians of four turns, and of six | Thousands a second | The thread's µs a lookup | Records to a chunk |
|---|---|---|---|
| As it was | 127, 132 | 89, 87 | 7.6, 7.7 |
| **The sending task writes to the links itself** | 133 | 87 | 7.6 |
| **Readers that are ready run before a chunk is made** | 135 | 78 | 11.0 |
| Both | 139, 144 | 77, 75 | 11.1, 11.1 |
| Both, and **a chunk of 256 bytes goes to all five witnesses** | 151 | 75 | 11.4 |

A woken task runs next, so the first reader of a burst used to send a chunk by itself. The third change takes a chunk's wait from 1.45 ms to 1.33, since the first three of five answer sooner than a chosen three.
At 25,000 and 90,000 writes a second, the first two changed nothing beyond the noise. The third was not timed apart there.

Two smaller changes are in every row, and **were not timed**. The sending task's wakes no longer poll the chores that share it, and a wait for a record sets one timer, not two.

| Gained nothing clear, or lost | Thousands a second, against 130 |
|---|--:|
| No gathering of records | 112 |
| The rings sync on one beat of 0.7 ms | 117 |
| The same two witnesses are always the spares | 125 |
| Other threads send the acknowledgements, so that the next sync begins sooner | 126 |
| Only an acknowledgement that makes a chunk safe wakes the sending task | 127; later 152 against 151 |
| Only one chunk is out at a time | 126 |

## Writers: the rule for sharing a thread seldom fired

Forcing one serving thread gave 174,000 and 176,000 a second at saturation, where [the rule](writers-turns.md#when-they-come-back) gave 155,000 and left most projections on two. It had three faults.

- It wanted five reviews in a row with long waits. One middling review started the count again.
- Readers left the links' thread if that was half busy, though probably only the departing writers had filled it. At 90,000, ten of twelve projections had a readers' thread, which bars the writers' return.
- Its limits of 2.5 ms and 0.88 of a core were too strict.

| Saturated: a new cluster for each figure, and the median of six turns | Thousands a second | The lookups' slowest 1%, ms |
|---|---|---|
| As it was | 131 (0.6 stolen), 159, 165 | 44, 27, 29 |
| **The first two mended** | 155, 165, 166 | 33, 32, 34 |
| And **waits of 1.7 ms** | 160, 169, 170 | 37, 31, 32 |
| And **0.97 of a core** | 160, 174, 178 | 35, 34, 32 |

So the two calm rounds gained 9% and 8%. At 110,000, with waits of 1.7 ms, no projection shared its thread, and the waits were as before.
Writers now come back only if they have all the threads that they may, which keeps the wider limits away from a machine with cores to spare. That condition was not timed on such a machine.

**Not explained:** why the last comparison gave 144,000 and 1.14 times. The machine differed, the build had other changes, and the script's run is longer and follows a pause.
That script was not run with this rule alone taken out, so the rule may be the cause, of the lookups' longer tail above all. No whole minute was run with it, and neither was the median write at 25,000 timed against 0.6.0 again.

Applying stretches of up to 256 KiB on the one serving thread looked good at first, at 162 µs a transaction against 179 for a limit of 1 MB. In three later runs it took the rate from 174 to 148, from 176 to 162 and from 159 to 148. It was not kept.

## What stands in the way

With one thread for each projection, that thread is runnable all the time and runs for 91 to 94% of it, and the machine uses 25 of its 32 cores. Two threads cost 160 to 180 µs a transaction in all, against 143.
So more threads lose to the machine's limit, and one thread is its own limit. Twice 0.6.0 needs a third or more off that thread.

| The serving thread under writes alone, on the crowded Intel machine | Share |
|---|--:|
| The kernel's sockets, for clients | 27% |
| Executing the plans, with the store's reads | 22% |
| Arguments, `Work`, the proposal and freeing them | 16% |
| The links, the line and the runtime | 9% |
| TLS | 4% |
| The connection's task, mostly first touches of its memory, and the rest | 22% |

No part that is ours has a function over 3%, so no single change can give that third. The load tool was left as it is: it takes about 22 µs a request, of which over 60% is the kernel's.
