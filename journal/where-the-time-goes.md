# Where the time goes, on separate machines

**The question.** At full size, and then with 30,000 connections and 2,000 auditors, what stops the cluster first: the leader's thread, the leader's link, or the projections?
And where does the time of one write, and of one lookup, go?

**Why one machine cannot answer it.** There the 17 nodes and the load share 32 cores and one disk, so the machine is full at about 160,000 a second while the leader's thread is not.
Each node waits for a core that another node holds, and loopback has no limit of bytes or packets. So that run shows what all the work costs together, and not which node would stop first.

**The smallest cluster that answers it** has five log replicas, twelve projections of 8 cores, and enough load machines that they are not the limit.

**The answer: the projections.** At 209,000 a second the leader's ordering thread was 56% busy, and its link carried 123 of 670 MB a second.
A projection that read its disk was [stuck on one thread](#a-projection-that-read-its-disk-kept-one-thread). With warm caches, those on the slowest hosts fell behind the log and sent their clients away.
At 25,000 a second, about five sixths of a write's wait is spent on its six hops between machines.

## The machines

The 17 nodes each had a virtual machine of 8 AMD EPYC cores, and the load had eleven more, with 48 cores in all. Both builds were plain release builds, `4c016af4` and 0.6.0, and the newer tool drove both.
Each cluster had 10 million prescriptions. No answer was wrong in any run. Waits are in ms, as the typical one / the slowest 1%.

| Measured first | |
|---|---|
| An idle round trip | 2.0, and 4 to 16 at the slowest 1%. The higher figures include seconds in which disks were being timed |
| A link | 220 to 407 MB a second to one machine, and 670 to four at once |
| A synced write of 4 kB | 0.10 to 0.29 on the nodes' machines |
| Cores that the hosts stole | 0.1 to 5 of a machine's 8, and other machines in each run |

**So these machines cannot judge the number**, whose limit for a lookup is 10 ms, and single runs differ by a quarter. The network is a tunnel that runs on each machine's own cores.
Twice a second, each machine recorded its node's metrics, each thread's time on a core and in the queue for one, its disk and network counters, and pings that only the kernels handle.

## The table

### Time, beside the limit

| What | Took | The limit | How the limit was counted |
|---|--:|--:|---|
| Preloading 10 million prescriptions | 27 s | 5.3 s | The leader sent 3.6 GB, and its link carries 670 MB a second |
| A write, at 25,000 a second for a minute | 11.9 / 58 | 6.2 | Three round trips and a sync |
| A lookup, at 10,000 a second beside those | 6.8 / 38 | 4.2 | Two round trips, and the sync of its record |
| Writes a second with 30,000 connections and 2,000 auditors, saturated | 209,000 | 500,000 | A projection's tunnel was 93% busy at 40,000 writes a second, and there are twelve. The leader's link allows 1.1 million |

### When the machines finished

| Phase, in seconds from its start | Half | 90% | The last |
|---|--:|--:|--:|
| Preload: a log replica has synced it, and a projection has applied it | 25.8 | 25.8 | 25.8 |
| Preload: a projection has it in its files | 27.8 | 28.8 | 28.8 |
| Preload: a projection has compared it with a peer's | 28.3 | 28.8 | 28.8 |
| Catching up after saturation, from the last commit | 0 | 0.5 | 2.5 |

The preload is 20,000 entries of 500 rows, and its rows give the time at which position 20,000 was reached.

### One request

The nodes' timers give means, so each hop has its mean in the typical half second, and in the slowest 1% of half seconds. The first and last hop of each request are found by subtraction.

| Hop | At 25,000 a second | Saturated |
|---|---|---|
| **A write:** client to projection, running it, and back | 3.5 | Not measured, since requests queue in the tool |
| Waiting at the projection to be sent | 0.9 / 2.8 | 2.0 / 5.5 |
| Waiting for the leader's batch to close | 0.3 / 0.3 | 0.1 / 0.2 |
| To a majority and back, with the sync | 3.8 / 4.6 | 12 / 22 |
| Of that, a follower's write and sync | 0.4 / 4.5 | 1.1 / 14 |
| To the leader and back, and waiting to be applied if the projection is far behind | 3.4 | 38 |
| All from sending it to its verdict | 7.5 / 23 | 51 / 14,000 |
| **A lookup:** client to projection, running it, and back | 2.9 | Not measured |
| Its record, to a majority of witnesses and back | 4.0 / 20 | 36 / 545 |
| Of that, a witness's sync | 0.3 / 3.6 | 0.6 / 9.3 |
| **A ping** from a projection to the leader, meanwhile | 2.5 / 18 | 7.2 / 50 |

### What the machines did

Shares are percent of a machine's 8 cores. Daybook's share includes its system calls. The last column is how many of its threads were ready and had no core.

| Phase | Machine | Daybook | The tunnel | Other system work | On disk | Stolen | Idle | Queued |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Preload | Leader | 20 | 6 | 9 | 1 | 5 | 60 | 0.1 |
| | Followers | 11 | 4 | 7 | 1 | 5 | 72 | 0 |
| | Projections | 19 | 2 | 4 | 0 | 7 | 68 | 0 |
| 25,000 a second | Leader | 16 | 8 | 15 | 4 | 6 | 50 | 0.2 |
| | Followers | 10 | 5 | 12 | 4 | 17 | 51 | 0.1 |
| | Projections | 9 | 5 | 11 | 0 | 13 | 62 | 0 |
| Saturated | Leader | 25 | 7 | 12 | 3 | 10 | 43 | 0.3 |
| | Followers | 22 | 5 | 9 | 2 | 25 | 37 | 0.5 |
| | Projections | 36 | 7 | 6 | 0 | 19 | 31 | 2.8 |

- **In the preload they waited for the tool.** Its 24 connections each send 500 rows and wait 27 ms for the answer. The busiest thread was a projection's flushing, at 58%.
- **At 25,000 they waited for the network,** and for the next request.
- **Saturated, the projections waited for cores,** although a third of their cores were idle. Their threads were ready for as long as they ran. The leader waited for the projections.

A saturated projection spent 70 µs on each of its own writes and 105 on a lookup. Each entry of the whole cluster cost it 1.6 µs to apply and 1.9 to flush.
A transaction cost the leader's ordering thread 2.7 µs, its sockets' thread 2.0 and its compression 1.8.

### Why the last were last

| The last | Why | The evidence |
|---|---|---|
| The slowest 1% at 25,000 | A slower machine | The projection whose host stole 3.1 cores answered writes in 27 / 82, and its pings took 5.6. The two that lost 0.3 to 0.5 answered in 10 to 11 / 24 |
| Catching up after saturation | A slower machine, and then a slow fetch | It lost 2.3 cores, fell behind and sent its clients away. With no clients and 3.4 idle cores it still lost ground, until it was 730,000 entries behind |
| The preload's files | Not found | Two seconds lie between the first and the last |

## Pushing it

Saturation is 700,000 a second offered for 15 s, after 5 s, from 30,000 connections of one role and 2,000 auditors. The builds ran in turn. Their last two runs each followed a restart.

| Run | 0.6.0: writes; lookups a second | `4c016af4` | Ratio of writes |
|---|---|---|--:|
| 1, warm | 192,808; 36,404 | 209,466; 20,223 | 1.09 |
| 2, after a restart | 127,240; 20,455 | 188,252; 27,199 | 1.48 |
| 3, after a restart | 165,089; 31,999 | 166,856; 25,665 | 1.01 |
| Median | 165,089 | 188,252 | 1.14 |

The floor is 1.15, and the hosts' noise is larger than the difference. A first probe of the new build, whose leader lost 3.9 cores, did 152,320.
**Both builds handle this overload badly.** In every run, slow projections sent away 11,000 to 31,000 connections, which then logged in elsewhere.
Requests failed in three of the new build's four runs (1, 4 and 2 of about four million) and in one of 0.6.0's three (31). The only error sent was `40003`, and the others got no answer.

| Other loads on the new build | A second | Writes | Lookups |
|---|--:|---|---|
| A minute after a minute, with 30,000 connections and 100,000 lookups a second, begun just after a restart | 100,012 | 26 / 142 | 19,000 / 54,000 |
| Exponent 1.01 | 24,933 | 11.5 / 39 | 6.9 / 27 |
| The first second of a jump from idle | 24,679 | 13.9 / 79 | 7.6 / 61 |
| One busy row, from 3,000 connections | 147,222 | 17 / 67 | 14 / 562 |
| The same in a pipelined `BEGIN` | 147,580 | 18 / 49 | 14 / 1,835 |
| The same with four round trips | 44,586 | 58 / 260 | 54 / 1,643 |

0.6.0 had one run at 25,000 a second, whose writes took 50 / 121. Its pings took 8 to 19 ms, since every log replica's host stole over 2 cores, so it cannot be compared.

The minute missed every limit. It answered 100,685 lookups a second, but never cleared the backlog of its cold start. One request failed, the leader changed once, and the comparison ended 80 s behind.

## A projection that read its disk kept one thread

After a restart, the twelve projections fell into two kinds, whatever their hosts stole.

| In the third run | Writes a second | Cores in writers' threads | A request's wait inside it | Of that, for the log | Read from disk, MB a second |
|---|--:|--:|--:|--:|--:|
| Two with warm caches | 39,000 to 41,000 | 2.6 to 2.7 | 37 to 38 | 32 to 33 | 0 |
| Nine with cold ones | 4,000 to 10,300 | 0.8 to 1.1 | 102 to 336 | 14 to 20 | 22 to 99 |

The twelfth had sent its clients away. The slow ones had two to four idle cores. A projection adds a thread when one is three quarters busy, and it took that share from Tokio's count of busy time.
A request that must read the disk hands its thread's other work to a spare, and Tokio then starts that count afresh, without adding what had passed. So the more a thread read, the idler it looked.
With seven years of records, most reads miss the cache, so this would be the usual state. The benchmark's stores fit in memory, which hides it.

**Wrong guesses.** I expected the leader's thread to fill first. I then blamed the feeds, since up to 8 of the 12 had gathered on one follower. But that follower's threads were half idle: the projections had rightly left the followers whose hosts stole most.

### The cure, by itself

A thread now counts as busy whenever it is not asleep, whichever thread has its work. So the wait for a spare counts too.

| Option | Why or why not |
|---|---|
| Use the time of the clients' own turns, which is counted already | It has each wait for the disk in it, although a spare serves the others meanwhile, and it leaves out the links' work |
| Never hand over for a short read | Nobody knows beforehand that a read will be short |
| Read the disk without blocking | It would also remove the hand-over's cost, but every cursor of the store would have to be able to stop and go on |
| **Count sleep, and take the rest as work** | Chosen. It is two readings of the clock for each sleep |

A second cluster of the same shape ran `4c016af4` with and without that change, in turn on the same folders, with the load of saturation. Both were built without link-time optimisation.
A *warm* run is 12 s after a restart, with the store's files read beforehand. A *cold* run is 7 s during which each projection's page cache is emptied every second, as a stand-in for a store far larger than memory.

| Thousands a second | Before | After | Ratio of medians |
|---|---|---|--:|
| Cold: writes | 62.7, 63.3, 60.0 | 161.9, 154.2, 133.7 | 2.5 |
| Cold: lookups | 7.2, 6.5, 5.1 | 34.1, 25.3, 24.4 | 3.9 |
| Warm: writes | 105.6, 222.5, 202.9 | 167.3, 249.5, 213.0 | 1.05 |
| Warm: lookups | 10.8, 22.2, 20.3 | 16.7, 22.7, 19.8 | 0.97 |
| Writes in the 15 s after a restart with an empty page cache, once | 191.7 | 218.4 | |

The warm difference is within the noise. In the last row, seconds 1 to 9 gave 77 to 95 before and 178 to 213 after. The old build was then warm, and faster: 237 to 305 in its last five seconds, against 223 to 261.
The first pair of each kind had different leaders, since the chosen one's host stole 5 cores. No answer was wrong. Requests failed only in the warm runs: 165, 1 and 165 before, and 7, 1 and 3 after.

**What it costs.** A cold cluster now goes fast enough for its slowest projections to fall behind, as a warm one does. They sent away 8,700 to 28,800 connections in those runs, where none had been before.
It was not timed on one machine.

### The table again

| What | Took | The limit |
|---|--:|--:|
| A write at 25,000 a second, for 30 s | 13.9 / 78 | 6.2 |
| A lookup beside those | 9.0 / 53 | 4.2 |
| Writes a second, saturated and warm, in the median run | 213,000 | 500,000 |

At 25,000 the projections' hosts stole 21% of their cores, against 13% before, and the nodes' folders were on another file system. The old build was not run there.
A write waited 1.0 / 4.2 to be sent, 0.3 for its batch, and 4.0 / 6.0 for a majority. The change is not meant to touch those, nor the preload, whose phases were not taken again.

| Projections, in the second pair | Daybook | The tunnel | Other system work | On disk | Stolen | Idle | Queued | A request's wait inside | Of that, for the log |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Cold, before | 20 | 5 | 7 | 3 | 20 | 46 | 0.7 | 231 | 13 |
| Cold, after | 42 | 7 | 6 | 2 | 23 | 20 | 10.9 | 97 | 64 |
| Warm, after | 35 | 7 | 6 | 0 | 12 | 41 | 1.7 | 87 | 86 |

### The leader loses power

With the change, at 70,000 a second from 3,000 connections, the leader's machine lost its unsynced writes and its marker, and started again 3 s later. It was confirmed 0.9 s after that.
The longest write of that second took 252 ms, and those of the other 52 seconds took 86 to 254. No request failed, no connection was lost, and none of 530,753 answers was wrong.
The lookups' slowest 1% was 2.9 s over the whole run, and I did not find out why.

## Tried, and not kept: lending batches as they travelled

A saturated follower spends 0.6 to 0.9 of a core compressing entries again for projections that fetch them. [A patch](../experiments/lend-packed/README.md) lends the batches in memory unchanged.
Its two warm runs did 57,837 and 106,641 a second. The leader's host stole 2.7 and 4.6 cores in them, so they say little about the patch. It showed no gain, and was left out.

## What stands in the way of twice the limit

A write and a lookup at 25,000 a second were within twice their limits on the first cluster, and just outside on the second. Saturation needs 250,000, and the best run did 249,534. These are in the way, in order.

| Obstacle | The measurement | What might cure it |
|---|---|---|
| **Nothing slows small writes down for a projection that is behind.** The fastest ones set the rate, the slowest fall behind and send their clients away, and those log in elsewhere | 5,500 to 32,000 connections were lost in every warm run. Logins took up to 0.36 of a core on each projection, and 0.4 on each load machine | Let the leader's brake hold small proposals too while several projections are behind, or send away only a share of the clients |
| **A fetch is too slow to catch up at this rate** | A projection with no clients lost ground at 210,000 a second. Once the load had ended, it took about 90,000 entries a second | The fetch yields to any delay over 2 ms, and idle pings here varied by more. That is a guess: its budget was not recorded |
| **Feeds can gather on a slow leader, and stay.** Its link then stops the cluster | In two of eight warm runs, 8 and 12 feeds ended on the leader. With 12, it sent 121 MB a second for only 58,000 writes, a commit took 441 ms, and every follower was 20,000 entries behind, so none looked better | A leader that refuses feeds beyond a few while a majority of followers answers |
| **Threads wait for a core while others are idle** | A projection's writers ran for 1.2 cores and were queued for 1.0 to 1.5, with 2.4 to 3.3 cores idle | Fewer threads, [as before](bottlenecks.md#7-waiting-for-a-core), or hosts that steal nothing |
| **A read from disk costs a hand-over** | A cold write costs 120 to 185 µs, and a warm one 60 to 70 | Reads that do not block |
| **The leader's ordering thread** | 2.7 µs a transaction, which would fill it at about 370,000 | Hash and copy entries on another thread |
