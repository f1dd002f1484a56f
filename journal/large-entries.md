# One large entry must not depose the leader

## The problem

A `COPY` of 35 MB caused four elections in six seconds on a busy machine, and ended in `40003`. The
first guess was that the leader's one thread outlasted the election timeout. That was half of it.

The other half came from reading the send path. The leader cut an entry into 2 MiB pieces, so that
followers would keep hearing from it, but queued all of them in one step. A connection's queue takes
nothing more once it holds 32 MiB. So the end of any entry over about 34 MiB was always dropped, the
follower asked for the entry again, and it was dropped again. The log's own test of a 64 MiB entry
passed, because its network has no such bound.

## What was chosen

1. **Pieces are paced.** An acknowledgement says how much of the batch the follower has, and three
   pieces may be unanswered. A heartbeat names the offset reached, so a lost last piece is noticed.
   This also ends the step in which the leader copied the whole entry once for each follower.
2. **Large work is announced.** Before a node copies or hashes 4 MiB at one go, it sends each peer a
   frame that excuses a second of silence for each 8 MiB. The excuse covers the election timer, the
   leader's quorum check, a projection's patience with its source, and the connection's own beat. It
   ends at the node's next message (but see below), and a closed connection overrides it. So ordinary failover is as
   it was, and only a leader that freezes in the middle of such work is replaced late, by up to 10 s.
3. **The commit's wait grows with the entry,** by a second for each 2 MiB, and a large proposal that
   is refused as busy waits in proportion before it is sent again.

Considered, and not built:

- *A longer election timeout* slows every failover.
- *Heartbeats from another thread* would keep a leader whose core has hung, and would put a thread
  between the core and its sockets.
- *Certifying and hashing in slices* keeps heartbeats going, but no later entry can be hashed before
  this one, so writers would wait just as long.

## Figures

`experiments/large-entry/run`: 5 log replicas and 3 projections, all pinned to two cores of a shared
machine at load 68, debug builds, one run each. A small writer runs beside the large `INSERT`.

| Entry | Before | After | Longest small write, after |
|---|---|---|---|
| 150,000 rows of 200 bytes | 5.4 s, 3 elections | 4.1 s, none | 3.3 s |
| 300,000 rows of 190 bytes | `40003`, 2 more elections, and the next write was refused too | 3.6 s, none | 3.2 s |
| 2,500,000 rows of 1 byte | not reached | 13.8 s, none | 5.0 s |

Small writers still wait while the entry is replicated and applied, because the log has one order.
On that starved cluster the last wait was at their limit of five seconds. A second run, with the
machine's load near 100, also had no election (4.7, 7.1 and 15.2 s), but there the small writer reached
its limit behind the second entry, and got `YD003`.

## The excuse ended too soon

`crates/cli/tests/large.rs` still saw elections on a starved machine: 4 of 16 runs with eight clusters on four cores.
I did not look for the one step that stalls. Gathering pieces, writing the entry, feeding it and freeing it all come
after some message has ended the excuse. So a log replica now announces work from the first piece, and repeats what is
left of the time after every step. The price is that a leader which freezes in those seconds is replaced late.

`experiments/large-entry/crowd`, release builds, every process on **one** core, one run each:

| Clusters of 3 + 2 | With an election, before | After |
|---|---|---|
| 6 | 2 | 0 |
| 8 | not run | 4 |
| 10 | 10 | not run |

So it is better and not cured. At eight, the run takes 60 s instead of 22, over half of it in the kernel, and the
excuse's 8 s can run out. I did not trace those elections.

Repeating it after *every* step was a bug: hearing an excuse is itself a step, so the replicas echoed each other until
the time ran out. A profile of `COPY` showed a whole core on each replica, and half of one on each projection, for
seconds after an entry of 4 MiB or more. After one of 40 MB, a replica made 35,298 writes a second. It now repeats the
excuse only after a message of its own or a tick, and makes 762. The figures above predate this.

## Too old for ever

Beside 60,000 writes a second on separate machines, an insert of 290,000 rows took 14.3 s, and committed only once the load had stopped.
Its projection's other clients waited about a second, again and again. The leader's memory of writes is short for such a proposal: 16,384
keys of a range, and among 290,000 hashes some bucket has overflowed after about 25,000 writes. Both last less than the journey, so
each copy was too old when it came. On loopback the journey is short enough, and I could not reproduce it until the link to the leader was capped.

| Option | Outcome |
|---|---|
| Larger tables or buckets | Not built. Every small write would pay in cache misses, and a slower link defeats any size |
| Hold the keys in the queue, and send no reads | Not built. The queue would then decide what commits |
| **Read the entries themselves** | Chosen. They are in memory, and four times the proposal's size costs about what the proposal does |

The projection also brings its snapshot up to date just before it sends. On one machine, with the leader's link capped at 500 Mbit/s and 50,000 writes
a second, the insert went from 13.8 s to 2.6 s, and the longest other write from 2,159 ms to 1,414 (one run each). It still fails if the log grows by
more than the 64 MiB in memory during the journey.

## Where the wait goes

A profile in slices of 100 ms showed the entry passing whole from one thread to the next: the projection's link, the leader's socket and core,
a follower, its feed, and the applying thread. No stage overlaps another, and the largest cost in each was the kernel clearing fresh pages. Three buffers
were copied once more as they doubled, and now leave room. On a crowded machine the longest write was 2,169, 1,452 and 2,338 ms before, and 1,523, 2,055 and 1,567 after,
which is within the noise. Removing the wait needs an entry that can be sent and staged in pieces before it takes its position.

## Parts, named by offset

Two bugs outlived three patches. A projection that changed source got the entry whole from each (R1), and small requests failed behind one that crossed three links whole (H11).
Every patch had tried to keep the projection with its source. The cause was that a message, once queued, can be neither recalled nor resumed.

| Option | Outcome |
|---|---|
| Leave the entry to the fetch | Tried before, and undone: a parcel is compressed, so its bytes differ between sources, and a change loses it |
| Send the body to every node before it takes a position | Not built. No write would wait at all, but projections would hold bytes that may never commit, and a rebase changes them |
| Ask all followers at once | Not built. Their least windows together overfill a slow link's queue |
| **Offer it, and let the projection ask for its plain bytes by offset** | Chosen. They are the same everywhere, so a change of lender costs nothing, and the feed stays free |
| **Send a long proposal ahead, and give it its sequence afterwards** | Chosen. The same pacing serves both |

With both, a small write waits for one of the three links, and a fresh read for another. Debug builds on a busy machine, one run each:

| | Before, as recorded then | With offers | With both |
|---|---|---|---|
| A row of 1 MB at 50 KB a second: time; all bytes on the link | 69 s; 3.5 MB | 29 s; 1.45 MB | |
| 60 MB at 200 Mbit/s: other requests | `YD003` | Not run | None failed |

What the simulator found in the first draft, each as a missed catch-up bound:

- It tried the other replicas blindly, 600 ms each, and two were dead. It now asks all whether they could lend, and tries only those that answer.
- A lender that had to read the entry from disk was asked again only after a timeout, and that wait was then taken for the round trip, which tripled the next. It now answers when it has read, and a repeated part is not timed.
- Stragglers counted as life, one after another, so a lost part was never asked for again. One that later parts have overtaken is now lost.

A later draft still waited 600 ms for each of two silent lenders, while the others answered at once. Their answers now end the wait.
The first failed 9 of 300 seeds in one campaign, and 1 of 300 in another.

The scenario `large-answer` counts bulk bytes from the start, and the entry's first crossing is now on that lane. It checks that crossing by itself, and then counts afresh against the same limit.

Real processes then showed two more faults. The row of 1 MB took 37 s and then over 40, for three reasons: each new source sent the small entries behind it again, the window overfilled a queue of 13 KB,
and the stalls that followed were taken for losses. And `stays_with_slow_source` failed, because a feed with nothing long in it looks healthy on a slow link, and the next fetch began there. The feed now follows the quicker lender.

`crates/cli/tests/large.rs` then saw one election, for slowness, on a machine at a load over 100. A leader had announced its work while a whole proposal arrived, and did not for parts. It now does. That this was the cause is not proved.
The last draft carried the row of 1 MB in 30 s, with 1.47 MB on a link whose other traffic was 11 KB a second.

## Faults while the parts travel

**A change of leader.** The parts began again for the new leader, under the old snapshot, which it refused once it had them all. A row of 12 MB at 2 MB a second got `YD003`
after `daybook lead`, where 0.4.0 committed it. It shows only if something else committed after the snapshot. Such a proposal is now lost with its term, like any other, so its reads are brought up to date first.

**A cancel** was ignored for the whole journey, as in 0.4.0. A proposal with no sequence cannot commit, so it is now withdrawn.

**A slow leader.** `slow_leader_with_large_rows` failed once in four runs at a load over 100: the leader stayed for 20 s. That run's logs were not kept, so two causes were provoked, once each:

| Before the links fall to 3 Mbit/s | Replaced after |
|---|---|
| Nothing | 4.0 s |
| The last rows came at only 1.3 MB a second | 13.2 s |
| An election for slowness that stayed in doubt | Not in 20 s, nor in 0.4.0 |

The doubt tripled the time that a link may be full to 6 s, and a row takes 5.9 s. That guards against changing for ever when every link is slow. But a fallen pace needs a quick batch in the
same term, which such a cluster's next leader never has. So that rule now always takes 2 s.

## One follower lent to most

In the [third promise check](promise-check-0.5.0-third.md), 11 requests failed when `daybook lead` met 60 MiB. Its record shows that the entry was appended 0.45 s after the last handover, and that all 11 had a wait limit of 2 s.
The entry took 0.8 s to commit, and up to 1.3 s more to be applied. While it held the followers up, seven projections moved to one of them. A lender compressed every part for each projection in turn, on one thread.

So from 8 MiB each projection asks its own follower, and the longest parts are aligned, and compressed once. With two of four followers just paused, on a busy machine, each follower lent one copy in none of four runs before,
and in two of four after. In the other two, one follower lent under 2 MB, probably because it failed its trial. Unit tests hold both rules, since no such script would be steady.

That this is enough is not shown: the check was not repeated, and `handover_beside_large_entry`, at the default limit, passed before too. There a handover took the longest small request from 0.9 s to 1.0 and 1.1.
