# The log's protocol

The manual is `crates/log/README.md`. This is how it came to be so. Timings are from a shared 32-core
machine under a load of 30 to 60, so compare them only with each other.

## One step takes a batch

`Replica::step` takes every waiting input and then flushes once: commit, sends, write job, marker.
There is no batch timer, and "persist before send" is not left to the driver: a vote is only sent
from the step that sees its write finish, and the marker is written before the step's effects are
handed over. Slow work leaves as `Job` values with no shared state, so a simulator can run them in
any order.

## The starting design's shortcut forks

The design said that an entry naming all five incarnations commits "once three hold it and all five
have answered a message sent after it". Working through its safety argument before writing it gave
a fork with a single doubled replica:

1. S is replaced, and its old process still runs. V and W are confirmed, and slow to sync.
2. The new S, T and U hold the entry E that names the new S. V and W only answer. E commits.
3. The old S, V and W are all confirmed under the roster before E, and none holds E. They elect.

Options:

| Rule | Verdict |
|---|---|
| No shortcut | Safe, but after a power cut a blank disk must fill before anything commits |
| Non-holders must be unconfirmed | Still forks: one named by an *earlier* entry can become confirmed without E |
| Non-holders must be first named by E | Safe, but waits for a blank that was named earlier and is still filling |
| Non-holders must be unconfirmed, and by answering promise to stay so until they hold E | Chosen |

The promise is `Standing::must_hold`, and is in the marker. My first version of it required E to have
*committed*, which deadlocks when the filling replica is needed to commit E; holding E is enough.
With the design's rule put back, `confirmed_replicas_that_only_answer_do_not_commit_a_roster` fails.
The second and third rows are by argument only.

Because the shortcut is now safe for any entry, every term starts with a roster that names everyone,
and there is no separate case for the first entry after a power cut.

I also read "three blank disks never elect" strictly. All five voting is no quorum if three are blank:
the two survivors may lack acknowledged writes, and carrying on would lose them silently.

## Replaced processes: a wrong guess

"Earlier incarnations are ignored and never named again" has a liveness hole. A short-lived or doubled
process can be named after the real one, which is then shut out for ever. My first answer was that a
process which learns it is retired draws a new incarnation at once. I judged the resulting fight
between two processes to cost only time. The whole-cluster simulator showed otherwise: the old process
took the name back, the replacement fell behind, the old one died, and the replacement was an old disk
again without anyone knowing. One more fault forked a cluster of three.

Now a leader keeps an incarnation that still answers, and a retired one is invited back only after it
alone has answered for three seconds. An old process that *reboots* can still displace its replacement,
and nothing in the log can tell the two apart. That replica then counts as doubled until it is
confirmed again.

## Elections

| Problem | Choice |
|---|---|
| 0.3 s after a kill, yet no elections under load | A long timeout (550 ms), and a hint from the transport that skips it. The hint only starts a poll, which a live leader's followers refuse. |
| Split votes cost a second timeout | Followers line up behind the lost leader, 17 ms apart, instead of drawing at random. One makes way for another's poll, but only once, since that one may be unable to win. |
| The whole machine stalls | A gap between a replica's own steps is not counted as the leader's silence. |
| A 64 MiB entry takes longer to send than the timeout | It goes in 2 MiB pieces, each of which counts as hearing the leader. |
| Stragglers | At first any append reset the timer, so delayed ones from a leader that was already cut off pushed failover past 1 s. Only the newest round counts now. |

On the simulated network (1 ms each way, 1 ms syncs), the tests hold clients' longest wait to 300 ms for a
kill, and 1 s for a pause or a cut. I did not time real processes.

## The certifier

A hash map with a queue for expiry costs two cache misses a key and has no fixed size. The table used
instead has buckets of four and never deletes: a full bucket drops its oldest write, and the oldest
that remains says how far back that bucket can vouch. So "too old" is decided for each key, memory is
16 MiB, and a new term's table is untouched zero pages. A slot also has the write's offset in its entry,
so a rebase finds the latest image in the log's own tail without a second copy or a search.

Range reads scan the keys written since the snapshot, only in the spaces that they enter. That puts one
queue push on each write instead of an ordered map's insert. I did not build the map: the design had
already measured it at 6 µs a transaction.

A profile then put the table's lookups (`check` and `rebase`) at about a third of the leader's time, which
I took for cache misses. Loading all of a message's buckets first, back to back, decodes each body twice
and still wins. Leader's µs an entry, three alternating runs of `measure FOLDER 500000 250`:

| | 1 | 2 | 3 |
|---|---|---|---|
| Lookups as they come (the parent of c830933) | 2.86 | 2.61 | 2.78 |
| Buckets loaded first | 1.66 | 1.78 | 1.57 |

A follower takes 0.55 to 0.70. Neither figure includes sockets, TLS or message encoding, and messages of
one proposal gain nothing from the trick.

## The leader's thread

At 100,000 a second the leader's thread took 5.9 µs a transaction, which looked like a ceiling of 170,000. It is
not one. Most of that is for each batch (twelve projections to hear and tell, four followers), and batches grow with
the load: the thread is 55% busy at 25,000 a second, 59% at 100,000 and 66 to 69% at 250,000. At the last rate a
profile gives 28% to the kernel, 10% to copies, 9% each to SHA-256 and the allocator's cache misses, and 5% to AES.

On 5 + 12 processes and one machine, at 250,000 a second for 5 s:

| | Leader's thread, µs | Other thread | Write median, ms |
|---|---|---|---|
| As it is, two runs | 2.7, 2.7 | | 5.2, 5.3 |
| Batches of 256 or more certified on another thread (861e752), two runs | 2.2, 2.2 | 1.1 | 5.9, 6.0 |

The second costs more in all and is slower, so it was taken out.

`experiments/late-decoding` leaves held proposals undecoded until they are certified, to spare those cache misses. It
took 2.0 µs against 2.5 in one pair of runs, and the same in another. It also puts the decoding on the commit's path,
and every attempt to time that was spoiled by other load on the machine. So it is not in.

A follower's thread takes 1.1 to 1.2 µs at that rate. Sealing takes 0.8 µs and the tree 0.5 µs on each replica, at a low priority.

## Planted bugs against this crate's own random test

First seed to fail, from 0: feed-before-commit 0, skipped-read-check 0, plain-raft 0, catch-up-then-vote 0,
stale-read-index 1, no-last-incarnation-check 1, unconfirmed-vote-counted 2, ack-before-sync 9,
no-incarnation-in-votes 10. Two were **not** caught here: commit-old-term in 150 s of seeds, and
marker-only-before-replies in 709 seeds. (Seed 709 then stopped the test's observer, which cannot read a
just-committed entry back from a damaged disk. That is no catch.) Both need a longer chain of
coincidences than this test draws.
