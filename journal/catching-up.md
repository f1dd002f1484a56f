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

## Still open

Three of 106,000 fresh seeds at de0badc missed promise 5's bound. All had two of five replicas broken, tiny sizes and slow disks.

| Seed | Bound | Seen |
|---|--:|---|
| 20012493 | 1.44 s | It copied a slow donor three times, and fetched no entry between. Probably each start or end of following makes the fetch forget its dead sources, which cost 200 ms each. |
| 20016020 | 1.19 s | It was told to fetch for over a second, and no entry came. A copy was under way. The cause was not found. |
| 20017309 | 1.01 s | The election took 0.6 s, and the projection heard its first new commit point 0.4 s after that. |

60,000 seeds on a build of half an hour earlier had none. At this rate, that does not show a regression.
