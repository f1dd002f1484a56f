# Trying to double the number

**Problem.** 0.2.0 held 140,000 a second on good machines and about 70,000 on slow ones. The aim was twice that, and at least one and a half times.
It was **missed**. This is each limit in the order met. The first eight ended with [these figures](figures-slow-hosts.md), and the rest with [the current ones](figures-0.3.0/separate-machines.md).

From the fourth to the eighth, runs are on 25 virtual machines of 4 cores, on shared hosts: five log replicas, twelve projections and eight for the load.
A figure is one run, and most are a few seconds of it, taken as [stages.md](stages.md#method) describes. Compare only within a table.
Waits are in ms, as median / slowest 1%.

## 1. One thread of each log replica

It was 93% busy at 100,000 a second, and compressed each entry again and again. [Batches are now made once](batches.md), proposals arrive
in one buffer with their keys hashed, and the core got a thread that only orders. On 17 machines of 4 cores and six of 8, short probes then saturated at
178,000 a second. 0.2.0 saturated there at 138,000, but while the hosts were noisy.

## 2. A projection's naps, and its links

Without the naps that was 188,000, and with the links on a thread of their own 192,000 (`5f8416e`).

That change was judged on separate machines alone, which was a mistake. On one machine of 32 cores, at 150,000 a second, three runs each:

| | Writes | Lookup 1% | A projection, % of a core | Machine idle |
|---|---|---|--:|--:|
| 0.2.0, 10 s | 7.3 to 8.0 / 15 to 21 | 5.2 to 6.9 | 118 to 127 | 27 to 31% |
| That build, with its default settings | 13 to 19 / 44 to 61 | 30 to 36 | 152 to 156 | 17 to 18% |

The synced record of reads had also arrived by then. [client-threads.md](client-threads.md) has the cure.

## 3. The stall every five seconds

Sealed segments filled a log replica's page cache. The virtual machine reclaimed those pages every five seconds, and stalled as it returned them to
its host. Replicas also sealed at the same instants. Sealing now leaves nothing in the cache, and replicas' segments differ in size (`a288fd6`).
Five minutes at 60,000 a second later showed no period. The stall was seen at 120,000, where I did not run so long again.

## 4. The round of a connection

3,000 clients with one transaction each can do 3,000 divided by their round. At the ceiling of about 165,000 a second, timers in each node gave:

| Part of the round | ms | Of which a ping took, under the same load |
|---|--:|--:|
| Client to projection and back, as a lookup's median | 5.5 | 1.3 to 3 |
| In the projection: waiting for a batch to leave, and for the client's thread | 2 to 3 | |
| Projection to leader and back, with the wait for the leader's batch | 4.5 | 2.5 to 3.4 |
| Leader to a quorum and back | 4.5 | 1.8 to 2.6 |

So 300,000 a second, a round of 10 ms, would leave two or three for all of the work on these machines. The network is a tunnel that runs on
the machines' own cores, at a higher priority. It took 1.3 of the leader's four, and about as much on a projection.

## 5. Not the leader's bytes

The leader sent 100 MB a second on a link of about 220. **Wrong guess:** that followers should relay each batch, so that the leader sends two copies and not four.
Before building that, I stopped two followers in mid-run, which halves the bytes for nothing. The cluster did 143,000 to 165,000 a second
before, and 153,000 to 164,000 after. Relaying was not built.

## 6. Packets, and the size of batches

The leader handled 20,000 to 30,000 packets a second *at any rate* from 25,000 up, in both builds, since a lighter load only makes smaller batches.

| Proposals leave at this share of those out, or after | The leader's gap, ms | Offered 300,000: acknowledged | Leader's packets | At 120,000: writes | Lookups |
|---|--:|--:|--:|---|---|
| An eighth, 1 ms | 1 | 168,810 | 24,000 | 11.6 / 30.5 | 4.3 / 22.4 |
| An eighth, 1 ms | 2 | 153,844 | 21,200 | 12.6 / 29.9 | 4.4 / 20.1 |
| A third, 2 ms | 1 | 160,997 | 18,800 | 12.5 / 27.4 | 3.9 / 18.0 |
| A third, 2 ms | 2 | 164,586 | 17,600 | 12.4 / 27.5 | 3.8 / 18.1 |
| A half, 3 ms | 3 | 166,170 | 15,000 | 12.8 / 29.7 | 3.7 / 18.2 |

What a larger batch saves in queues, it costs in waiting. Two designs with no gap at all did no better:

| Offered 300,000, another run | Acknowledged |
|---|--:|
| A third or 2 ms, and a gap of 1 ms (**kept**) | 171,025 |
| An eighth or 1 ms, and a gap of 0.5 ms | 150,397 |
| Proposals leave when the leader's word arrives | 167,019 |
| That, and the leader closes a batch whenever fewer than three are out | 155,441 |
| The first row, with no Huffman coding of proposals and no rest for [whole milliseconds](entry-times.md) | 170,548 |
| The first row, with naps of 0.3 ms on client threads | 165,005 |
| That, with naps of 0.2 ms on socket threads too | 156,402 |

## 7. Waiting for a core

Threads waited for a core as long as they ran, on machines that were a third idle. I tried the scheduler first.

| At 120,000; the rows after the second include it | Writes | Lookups |
|---|---|---|
| As it was | 14.4 / 36.2 | 4.6 / 23.9 |
| Flushes, merges and sealing at idle priority | 14.3 / 31.6 | 4.4 / 20.4 |
| Slices of 0.1 ms for all but client threads | 16.6 / 35.7 | 4.5 / 22.2 |
| The same for client threads too | 17.9 / 35.4 | 4.5 / 22.2 |
| Real-time priority for all but client threads | 16.9 / 42.6 | 4.3 / 23.2 |
| The same for client threads too | 17.9 / 59.8 | 5.0 / 20.6 |
| Client threads as batch work | 17.7 / 38.3 | 4.5 / 23.2 |
| Each client thread pinned to a core | 69.7 / 236 | 6.9 / 32.1 |

Real-time priority only moved the wait to the tunnel. Idle priority was not kept, since reports on every core would starve flushing.
What helped was fewer threads. A projection with two client threads and not four used 76% of a core in them and not 100, and its lookups' 1% was 17.
A log replica with [one thread for sockets and core](stages.md) took the ceiling from 172,000 to about 185,000.

## 8. Histories, and not the ceiling

At the ceiling the projections' machines are 70% busy, the leader's 70%, and the load machines' tunnels 60 to 70% of a core. No thread is full.

But the number is set far below that, by the lookups' slowest 1%. Exactly 1% of lookups are histories, which wait for a fresh commit point. At 60,000 a second,
from the slowest load machine, a history took 10.7 ms at the median and another lookup 4.2. So histories alone use up most of the 1% that may pass 10 ms, and
the hosts' own pauses use the rest. Nothing above shortens that path, and every lookup is about 0.4 ms slower than in 0.2.0, probably for its synced record. So the ceiling rose by a third, and the number not at all.

| Not built | Why |
|---|---|
| A lease, so that the leader answers without a quorum | A fresh read would then depend on clocks |
| The projection asks the leader and the followers at once | It saves a round trip, but then waits for the entries to arrive. By the times above, the gain is under 1 ms. [Built later](fresh-reads.md), with a way not to wait for them |
| Followers tell projections what they have synced | It saves half a round trip of three, and puts the old-disk rule into every projection |

**Wrong guess:** that the number follows the ceiling. I spent most of the machines' time on closed-loop probes, and took full minutes late. Two of the last were lost to my own
timetable, which switched builds in mid-run: this build's ceiling again, and 0.2.0 at 90,000. Not tried: the number with the read log's `batched` mode, which would show what the sync costs it.

## 9. The slowest 1%, at a fixed rate

These were found on other machines, where 0.2.0 held 115,000. [tails.md](tails.md) has each attempt with its figures.

| In order | Limit | What was done |
|--:|---|---|
| 9 | Histories used up the lookups' allowance | [One round trip](fresh-reads.md) for a fresh read |
| 10 | The load machines' tunnels | A fifth machine, and three projections for each helper |
| 11 | A flush took a core in bursts | It is spread out, and so is sealing |
| 12 | Lookups queued twice behind writes | Readers have their own thread |
| 13 | The projections' machines are 70 to 80% busy | Not cured. The number is 135,000, or 1.2 times |

Every projection applies, flushes, merges and compares every entry, which is about 0.6 of a core at 150,000 a second. Its clients take 1.1 more, and the tunnel 0.5. So
more projections would not lift much of it. Two designs were tried against it: [fewer threads](client-threads.md), which saved 5% at these rates, and
[a cheaper request](request-cost.md). Not tried: projections that take one peer's runs and do not each flush, or machines of 8 cores. One projection
whose tunnel had four spare cores showed a lookup 1% of 5.9, where the others had 9 to 23.

**Wrong guess:** that 0.2.0's number would stay at the 50,000 to 75,000 of the slow hosts. Its lookups had been held by that network, and its leader had time to spare.

**A mistake in the last runs.** The script restarted 0.2.0's leaders to choose one, and twice the load began before that had ended. Both builds should have been left running.

## Runs that show nothing

PostgreSQL 18, with a primary of 4 cores and 3 million prescriptions, acknowledged at most 4,971 a second, met the limits for a minute at 1,000, and missed at 2,500.
Another benchmark turned out to have been running on the same machines, so those figures are too low.

With 3,000 logins and 50 changes of password a second, a minute at 5,000 a second had no failed request or wrong answer. Its median write was 2.4 ms and its median lookup 0.9, against
4.8 and 1.7 for a second cluster without them at the same time. Both were on one overloaded machine, so this shows only that nothing is many times slower.
