# One fetch for the past

## The problem

0.2.0 had five fetch-and-retry loops, each with its own timers, and a log replica had five ways to get old
entries: appends from the leader's disk, entries that the leader borrowed, a refill, a repair and mending at start.
On separate machines an emptied replica behind a 200 Mbit/s link received 11 times the bytes that it needed,
and a returning leader stopped all writes for 0.93 s.

The simulator could not show either, since its links had no bandwidth. Once they had, `refill-on-a-slow-link`
gave the same flood. The refill asked all four peers again whenever 3 MiB had not come within 100 ms.

| 20 MB of log, simulated 200 Mbit/s | Received | From the leader | Time | Longest delay to a live message |
|---|--:|--:|--:|--:|
| 0.2.0's refill | 291 MB | 71 MB | 11.7 s | 100 ms, the whole queue |
| The fetch | 20.2 MB | 0 | under 1.1 s | under 10 ms |

## A stream of bytes, not asks for ranges

Asking for ranges of positions keeps the source stateless, but the receiver cannot know their size. It can then
neither budget bytes nor tell a 64 MiB entry from a dead source. Cutting at arbitrary positions would also have the
source compress each sealed block again. So the source keeps a cursor, and the receiver allows bytes. Entries and
files then differ only in what a parcel holds, and "bytes have stopped" has one meaning.

## Budgets

The delay is timed from allowing a byte to receiving it. That needs no second clock, and includes the source's
threads and disk, which a link's own round trip would not.

| Tried | Result | Kept |
|---|---|---|
| Least rate from the entries a second that commit, times the size of the entries being fetched | Old entries of 40 KB and new ones of 60 B asked for 80 MB/s of a 5 MB/s link. The queue stayed at 30 ms throughout. | No: the sender reports bytes |
| Doubling while the path is clear | The queue peaked at 6.6 ms at 250 MB/s | No: times 1.5 |
| Calling the path clear at the least budget, where the base is taken afresh | At 60 Mbit/s, half of it live, the budget doubled every other round and the queue reached 14 ms | No |
| 2 ms above the base, 30 ms below the least rate | Over 90% of what is left at 60 Mbit/s, at 2 Gbit/s and across 50 ms (`crates/fetch/tests/path.rs`) | Yes |

## What fresh seeds found

The rewrite passed its scenarios and 300 fixed seeds. The first 16,000 fresh ones gave six failures, none of safety.
Each passed or broke promise 5's bound by wasting part of its one spare second.

| Seen | Cause | Now |
|---|---|---|
| A projection gained 80 entries every 220 ms | A full store ended the fetch and forgot its sources. Each restart asked a dead replica first. | A full store only withholds budget. What is in flight is applied, up to one and a half times the store's limit. |
| Nothing happened for 3 s after a donor was removed | Once a copy had won, replaying stopped, and a donor gets 3 s because another has other files. | After 300 ms of silence replaying resumes beside the copy, and they are compared again. |
| `40003` for a write on a serving projection | A copy ended after replaying had passed it. It was rightly not installed, but the writes in flight were given up as if it had been. | Nothing is given up, and a copy ends once an emptied store serves. |
| 600 ms before the first byte, with two of five replicas down | Patience doubled for each silent source: 200 ms, then 400. | It doubles only for a source that had answered, and after the last. A replica that commits wait for asks the leader first. |
| The same on real processes, after six disks were emptied | Unconfirmed replicas ignored a projection's pulls. | They refuse. `blank-sources` took 425 ms with only the change above. |

Considered for dead sources, and not built: leaving out peers whose pings have stopped. A replica that has just started has
heard from few peers, so it would go to the leader in the very case that must spare it.

## The budget on real links

The modelled path had a steady delay. Real ones do not, and on separate machines an emptied projection used 42% of its link.
The base is the least round trip ever seen, so ordinary jitter looked like a queue of the fetch's own making.
Drawing a further delay every 2 ms reproduced it. Shares of a 250 MB/s path, with the longest queue in ten seconds:

| Allowed above the base | No jitter | A mean of 1 ms | 3 ms | 6 ms |
|---|---|---|---|---|
| 2 ms | 100%, 5.5 ms | 90%, 7.8 ms | 37%, 5.8 ms | 8%, 4.6 ms |
| 2 ms plus three times the jitter, up to 10 | 100%, 9.5 ms | 100%, 31 ms | 99%, 51 ms | 90%, 49 ms |
| Twice the jitter, from 2 to 8 ms | 100%, 5.5 ms | 96%, 16 ms | 94%, 34 ms | 79%, 32 ms |
| **The same, moving half of the way each round** | 100%, 4.3 ms | 95%, 13 ms | 95%, 27 ms | 82%, 30 ms |
| Three times, up to 8 ms, moving a quarter of the way | 100%, 3.2 ms | 99%, 15 ms | 96%, 24 ms | 83%, 23 ms |

Jitter is the usual change from one round trip to the next. The second row counted the budget's own swings as jitter, and so fed them.
The last row looks best, but would be slow to make way when live traffic rises, which this model does not vary.

On separate machines, in turn, at 25,000 writes a second over a link of 67 MB/s:

| | 2 ms | With jitter |
|---|---|---|
| A projection | 829 MB in 31.6 s | 799 MB in 16.1 s |
| A log replica | 928 MB in 15.5 s | 861 MB in 15.4 s |

Behind 200 Mbit/s a log replica still took 1,350 MB in 88 s, and under load 1,567 MB in 101 s: about 62% of the link.
Jitter was only 0.6 ms there, but the round trip was 2 ms above the base with the link far from full. The likely cause is that the
base is measured with pieces of 4 KiB, and larger ones take longer to pass. So the time for one burst is now allowed too.

I first tried to tune this on one machine, among other work. Allowing 2 or 6 ms made no difference there, since processors were the limit.

## A pause during a copy

A projection paused for 16 s loses its pin. That counted against the donor, so the copy went to another, which has other files:
all that had come was lost. It now returns to the same donor (`paused-copy`).

With that and the allowance for bursts, a log replica took 24.5 MB/s of the 25 over 100 s. A copy that is paused early still has all its bytes to move,
so the third failure meets 2 s only with a small store.

## Pings, in place of a timeout for each dead source

Three of 106,000 fresh seeds at de0badc missed promise 5's bound. All had two of five replicas broken. Their traces showed one cause:
the fetch learned of a dead source only by asking it and waiting.

| Seed | Bound | What the trace showed |
|---|--:|---|
| 20012493 | 1.44 s | Both preferred sources were dead, at 200 ms each. Each start or end of following a copy began the fetch again, so it never got past them, and copied a slow donor three times. |
| 20016020 | 1.19 s | Its source died in mid-stream, just after late messages, and no pull reached a live replica for 1.2 s. The limit counted three of the last round trips. That those were inflated is inferred, not seen. |
| 20017309 | 1.01 s | The election took 0.6 s. The third replica of the quorum was far behind, and asked the leader only after 200 ms of silence from another. |

Considered: fetching only from the feed's source, which already finds a live replica quickly. That source may be the leader for good, or a
replica whose old entries are damaged, and log replicas have no feed. So the fetch pings all its sources while it wants anything. A ping is the
closing of a stream that does not exist, which needed no new message. Answers come every 40 ms however long the path, so liveness needs no round trip.

| Simulated, four seeds | Before | With pings |
|---|--:|--:|
| An emptied projection whose first two sources are dead | 424 to 426 ms | 66 to 72 ms |
| The first write, when the quorum needs a replica that is far behind | 280 to 308 ms | 134 to 145 ms |

New messages change a seed's trace, so that the three seeds now pass proves little. `dead-sources` holds the fix.

My first rule left any source that was silent for 50 ms while another answered. On a slow lane the source's own first piece holds up its answers,
so the fetch went round all five for ever, filling each lane: `slow-donors` took 44 s against 4. The short limit now applies only to a source that has
not answered the ping that went ahead of the stream.

## Starting on a long path

Across three sites, two damaged projections took 1.64 and 2.01 s against 1.15. In their samples the replayed position stood still from before the trial began.
The budget started at 16 KiB and grew by half each round trip, and a parcel of 1 MiB is of use only when whole. So the trial saw a replay that gained nothing,
and any copy beat that. The copy then started just as slowly.

The first round trip now sets the budget to what gives 8 MB a second, up to 1 MiB. Below 2 ms that changes nothing. In `distant-repair`, 10 MB took
890 to 930 ms before and 350 ms after. A copy must also win by the length of the trial, since it has still to be checked and installed.

## What the path has carried, in place of jitter

The allowance for jitter did nothing for delay that comes and stays a while, as a busy processor's does. With 5 ms added for three tenths of every four, the modelled
fetch used 34% of its path. Bytes in flight cannot queue for longer than the path takes to carry them. So the budget now has a floor: the best
rate of the last few seconds, times the base and a little more. Shares of a 250 MB/s path over ten seconds, with the longest queue:

| | Steady | Jitter of 3 ms | Of 6 ms | 5 ms that comes and goes | 10 ms that does, and jitter of 1 ms |
|---|---|---|---|---|---|
| The allowance for jitter | 100%, 3 ms | 96%, 28 ms | 76%, 26 ms | 34%, 4 ms | 30%, 9 ms |
| With the floor: 2 ms more, remembered for 0.5 s | 100%, 3 ms | 96%, 37 ms | 79%, 28 ms | 50%, 3 ms | 43%, 10 ms |
| 4 ms, 2 s | 100%, 4 ms | 97%, 28 ms | 85%, 29 ms | 98%, 13 ms | 65%, 12 ms |
| The floor alone: 4 ms, 2 s | 100%, 4 ms | 95%, 21 ms | 74%, 14 ms | 98%, 13 ms | 78%, 19 ms |
| 6 ms, 5 s | 100%, 6 ms | 99%, 25 ms | 95%, 36 ms | 100%, 13 ms | 96%, 24 ms |
| **5 ms, 3 s** | 100%, under 6 ms | 98%, 24 ms | 85%, 21 ms | 99%, 16 ms | 81%, 17 ms |

The floor did the allowance's work too, so that was deleted. The price is that a path which becomes slower keeps a longer queue for a few seconds. From the third
round in a row past 30 ms, the remembered rate halves each round. At first any such round did that. With 17 nodes and 12 busy loops on 4 cores, a trace showed single waits
for a processor taking the budget from 320 to 39 KB. After the change the two rounds that could be compared took 0.97 and 2.13 s, against 1.29 and 2.27. That is within their noise,
and on so starved a machine the bound is still missed.

## The third failure

With 0.2.0's own experiment, a store of 140 MB, it took 2.3 and 2.5 s against a floor of 2. I guessed that the flush of the follower's entries before installing
was to blame, and removed it: the store now takes over the follower's tail. That gave 2.1 s. Polling the projection then showed a copy with 0 bytes for 1.5 s.
The donor forgets a stream after 3 s and does not say so, and the receiver, waking from 4 s, excused the silence and waited its full patience.
A receiver that wakes from a long pause now asks afresh. In `paused-fetch` that took the time from 4.2 to 5.0 s down to 0.51 s.
The pause was also counted as the copy's own time and as the trial's, so a good copy could lose to replaying the whole log (2.6 s). It no longer is.

Also built: after a pause with under a quarter copied, drop the copy and pin the donor's newer files, in place of following 400,000 entries from the old ones.
It lost the time of a survey and a second trial. On 8 shared cores, in turn:

| | Current after, s |
|---|---|
| Keeping the copy, with the pause in the trial | 1.76, 1.94, 2.62 |
| Pinning again (`experiments/pin-again`) | 1.76, 2.57, 2.85 |
| **Keeping the copy, with the pause left out** | 1.57, 1.64, 2.36, 2.39 |

The runs differ by more than the designs do, since the machine had other work. In the two that were polled, the copy moved about 40 MB a second while the follower applied, and 120 to 230 after.

## A copy that should not have begun

The outside check then missed one catch-up of 900, by 0.05 s. An emptied projection had replayed half the log in 0.45 s, began a copy, and its replay stood still
during the trial, so the copy won and took 1.5 s. No copy is now tried if replaying, at its rate since the store was emptied, will end within three trials' time.

## After every node is killed

Nodes took 0.2 to 0.4 s to answer anything, on one machine. A profile of that second on 8 cores had about 45% of all time in P-384 arithmetic, for 272
handshakes between members and the clients' logins. A comment said that the certificates were P-256, but the library's default is P-384. They now are P-256, which
matches the 128 bits of the links' cipher and of the receipts. The key exchange is unchanged. A dialler's wait also doubled, to 150 ms, while the log replicas read their
open segments; it now grows by an eighth.

| 17 nodes and 15,000 writes a second on 8 cores | Before, 3 kills | With both, 3 kills |
|---|--:|--:|
| The last projection serves after | 0.79 to 1.04 s | 0.41 to 0.56 s |
| The slowest answer of `/health`, among nine nodes | 0.22 s | 0.08 s |

## The reported rate

`A` covered the last second. Several nodes that refill on shared cores each get faster as the others finish, so the last report was 9 to 46% above the rate
of the whole catch-up, and gave a bound that the same rate could not have met. It now covers the whole catch-up. That makes no projection faster. The outside check still takes
`A` to be at least 80% of what it measures.

## The durable position during a repair

A damaged projection empties its store, so its durable position fell, and the fault runner's rule had been loosened to allow that. It now reports none until
the old one is back. Keeping that in memory was not enough: killed in mid-repair, it would restart with a sound store and a lower position, and a damaged manifest gives no old
position at all. So an empty file marks the repair. After a restart the first fresh commit point stands in for the old position, since it cannot be lower.

Also considered: reporting no durable position after any restart until it is current, which needs no file. That would hide it just when an operator wants it, with the log down.

## Earlier figures

Before the changes above, on separate machines with links of 67 MB/s, at 25,000 writes a second unless said:

| Emptied | Old bytes | Time | Share of what live traffic left |
|---|--:|--:|--:|
| A projection, with one log replica down | 6,669 MB | 150 s | 71% |
| A projection | 799 MB | 16.1 s | 79% |
| A log replica | 795 MB | 15.4 s | 82% |
| A log replica at 200 Mbit/s, the first 100 s | 2,398 MB | | 97% |
| A projection at 200 Mbit/s, the first 30 s | 649 MB | | 87% |

The large copy began at 66 MB/s and ran at about 46. The budget's yielding to delay that was not its own would do that, but the run was not traced, so the cause is not shown.
400,000 entries behind took 1.18 s, and the third failure 7.6 s with 977 MB to copy. On one busy machine, idle refills used 26 to 60% of 1 Gbit/s.
