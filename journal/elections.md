# Getting the last missed bounds out of elections and recovery

Four seeds in 100,000 missed a time bound ([bugs.md](bugs.md) has each). Fixing those four and running
another 100,000 would have found four others, as it had twice before.

## Hunting near misses

A failure at 1 in 25,000 takes half a core-hour to see once. So the search ran on a copy with the bound's
first second cut to 0.85 or 0.8 s, the 10 s for a repair cut to 6 or 7, and the faults' phase two or
three times shorter, since only the healing was in question. Each near miss shows a stage that takes time.

| Code | First "second" | Seeds | Missed |
|---|---|---|---|
| With the five causes fixed | 0.85 s | 60,000 | 7 |
| And the two changes below | 0.80 s | 60,000 | 0 |
| The same, with every mixed seed given 10 ms links, slower disks and frequent faults | 0.85 s | 60,000 | 2 |
| And the third change below | 0.80 s | 65,000 | 0 |

The two that I traced were the plain worst case, with no bad luck: a leader cut off at the healing, 10 ms links,
and a source left behind with it. The election was over at 0.62 s. The projection then took up to 100 ms to
ask again who led, and 150 ms more to lose patience with its source. Now it asks every 30 ms while
unanswered, and at once doubts a source that has committed nothing since the leader changed.

The last two had one cause. A deposed leader is a follower, so some projections preferred it. It passed their probe,
since no commit point of the new leader's was known yet, and it was cut off. That comparison now waits half a second.

Later code passed 55,000 more seeds of the usual mix at 0.85 s and 50,000 of the harder one, the last at
1e77b9d. The nine misses in the table were not run on to the real bound.

## Back-off was the wrong tool

The wait after a failed election doubled, up to 3.2 s, so that disks which take long over a vote could finish.
But the count of leaderless terms says nothing about the disks now. An earlier fix cut the wait for a candidate
that had every answer, and so missed the voters of a dead one.

The replica with the slow disk knows that it is slow. It now refuses polls until its vote is saved and sent.
A poll needs a quorum, so no new term starts until a quorum has finished voting in this one, and the wait can
stay at 100 to 200 ms. `lost-candidates` ends with 300 ms disks to check that.

## Late appends

| Way | Trouble |
|---|---|
| Count only the newest round (the old rule) | The last append may itself be late. A restarted follower knows no newer one. |
| Echo the follower's own clock back to it | A follower whose acknowledgements are lost takes a live leader for dead |
| Keep the least delay ever seen, and discount by it | A queue that builds under load looks like silence to every follower at once |
| Compare each append with the one before, allowing 10 ms and a microsecond a byte | Chosen. A backlog of large or frequent messages is never late, and a lone straggler is. |

A poll also carries its sender's estimate of the leader's clock, which covers the restarted follower. Only the
last row was built.

## The hole that nobody could prove

The note left with this bug asked for a way for peers to prove the committed part, by terms. There is none:
a frame's term is its writer's, which may be far past the term of its commit point. But no proof is needed. A
damaged replica already counts toward the minority that may forget, so it may simply forget, and come back
unconfirmed. The election then needs every replica, and picks the log that has the entry. It does so only if
some peer's log is long enough, so that a loss past the bound still stops the cluster instead of passing unseen.

## Three seconds for a displaced replica

The wait keeps an old process from taking its name back while its replacement restarts. The simulator allowed
it only before the first commit, and two seeds committed once at the healing. Widening the check was the
easy way. Instead the wait is 200 ms when nothing can commit anyway. The price is that an old process which
still runs gets back in sooner during such an outage. It is within the same budget of faults as before, and
`member replace` revokes its key.
