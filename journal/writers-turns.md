# Writers' turns, and one thread in an overload

**Problem.** The main job saturated at 1.08 times 0.6.0, and the floor is 1.3. At 25,000 a second the slowest 1% of writes had risen from 8.8 to 11.7 ms.

**Result.** Saturation is 1.16 times 0.6.0 with this change alone. At 25,000 the slowest 1% is about 0.6.0's again, and the median is 0.88 times.

| In turn, on a host that stole nothing | 0.6.0 | With this change |
|---|---|---|
| Thousands a second at saturation, in two pairs of 8 s | 143, 137 | 165, 160 |
| A write at 25,000: median / slowest 1% in ms, in one pair | 3.07 / 6.5 | 2.69 / 6.9 |

Those runs had an earlier rule for leaving the links' thread, which is described below. No request failed and no answer was wrong, in any run on this page.

## Method

All 17 nodes and the load shared a 32-core AMD EPYC virtual machine, with 300,000 prescriptions. An [experimental build](../experiments/fewer-wakes/README.md#writers-turns) changed its settings
every one or two seconds, in a shuffled cycle. Saturation falls by a tenth in 40 s as the stores grow, so only figures from one run compare well.

## Where the time goes

The machine gives about 27.5 cores to threads that sleep, and a saturated cluster uses all of those. At 142,000 a second a transaction cost 186 µs:
62 on the writers' threads, 31 on the projections' links and lookups, 37 in the stores, 34 in the log and 22 in the load tool.

**Wrong guess:** that the straight path had lost most of the trial's 30% by building `Work`, `Order` and `Effect`. This is a profile of the writers' thread, on a busy machine with three projections:

| Part | Share of the thread |
|---|--:|
| The kernel's sockets and files | 32% |
| Executing the plans, with the store's reads | 18% |
| TLS, and reading and writing the messages | 10% |
| The connection's task and the runtime, mostly first touches of its memory | 11% |
| Making and queueing the proposal | 3% |
| Reading the arguments | 3% |
| Building, checking and freeing `Work`, `Job`, `Order` and `Effect`, and finding the plan | 15% |
| Everything else, each under 2% | 8% |

The trial also needed a job, a plan and a run, so by my estimate a path without the rest would save 6% of that thread, or 2% of the machine. All copying together was 3.1% of the thread.
That was not worth a second copy of any rule. The trial's best figure had also come from one serving thread and longer turns, and those are what this change takes from it.

## Each change by itself

| Saturated: medians of nine turns | Thousands a second | µs a transaction on the serving threads | Lookups' median, ms |
|---|--:|--:|--:|
| As it was: writers on their own thread | 142 | 95 | 7.6 |
| One thread, 6 writers a turn | 139 | 86 | 4.6 |
| One thread, 24 | 153 | 79 | 7.2 |
| One thread, 64 | 159 | 73 | 12.3 |
| **One thread, 128** | 161 | 71 | 12.3 |

In other runs, whose base was 143, **a line on the writers' own thread** gave 146, and took 3 µs off that thread. A long turn does one kind of work many times over, and sends fewer messages to the log.

| One thread at 25,000, in two runs | Writes: median / slowest 1% | Of 1,000 wakes, those that waited over 3 ms in the line |
|---|---|---|
| 6 writers a turn | 2.73 / 16.8, 2.65 / 8.5 | 13, 0 |
| **24** | 2.72 / 7.4, 2.60 / 6.2 | 0, 0 |
| Two threads | 3.13 / 6.0, 2.91 / 6.4 | |

## When writers leave the links' thread

At 60,000, one thread gave writes 3.79 / 21.1 and lookups 2.5 / 12. Two gave 4.41 / 8.0 and 2.6 / 5. My guess at the cause is that a thread which is over half busy falls behind whenever it shares a core.
The earlier rule went by how busy the whole thread was, and at that rate it left some projections on one thread: 4.24 / 23.4. That share says little, since it is 64% at 25,000 and 79% at 60,000.
So the writers' own turns are now timed, and decide it. At first they left at 30% of the thread, and came back below 25% if the whole would be under 80%.
That gave 4.28 / 8.0 at 60,000, as hoped. But at 25,000 the writers stayed on their own thread, and gave 2.89 / 5.6.
They now leave at 34%, and come back below 30% if the whole would be under 90%. **These limits were worked out from the shares above, and have not been timed.**

## When they come back

At 100,000, one thread takes the lookups' slowest 1% from 8 ms to 14, so it must not be used while the limits can be met. On a machine with cores to spare, more threads are better at any load.
So writers come back only when both of these have held for half a second: they wait over 2.5 ms for their thread, and their threads get under 0.88 of a core.
They try their own threads again every ten seconds. In the saturated runs about half of the projections were on one thread at a time, and the total was as high as with all of them there.

## What gained nothing

| Change | Finding |
|---|---|
| Three or four threads for each projection | 134,000 against 136,000 with three. The writers' threads got 8.8 cores, and waited for 9.6 more |
| Longer gaps between batches, syncs and looks at the sockets, all together | 4 µs less in the log, and 9% **fewer** transactions on one thread, since the round grew |
| The links' thread looks at its sockets every 2 ms | 5% more with two threads, which one thread beats. At 110,000, gaps of 0.4 to 1.2 ms showed no clear gain, and slowed lookups |
| All reads of sockets first, and then all passes | No difference |
| No prefetching; other time slices; 200 writers a turn; a longer nap in the load tool | No difference beyond the noise of about 4% |
| A gap of 0.7 ms between the leader's batches, at 25,000 | The median fell to 2.4 ms, and the slowest 1% rose to 24 and 29. That disk never took over 20,000 writes a second |
| A ring syncs at most every 1.5 ms, at 25,000 | Writes 2.6 / 5.8, but the lookups' median rose from 2.0 ms to 2.6 |

So the target of 0.7 times 0.6.0's median is still **missed**. It needs fewer syncs for each batch.
