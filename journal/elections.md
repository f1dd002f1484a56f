# Elections: finding a silent or slow leader

0.2.0 waited a fixed 550 ms for a silent leader, and kept a slow one for ever. At 25,000 writes a second on separate machines, a pause cost
661 ms. A leader 30 ms late made the median write 70 ms, and one capped at 60 Mbit/s made writes wait 3.7 s.
The measured timeout and the vote against a slow leader were first built against the simulator (`fff403a`), and no figures were kept of
what was tried then. Everything here was measured afterwards. The *full cluster* had 5 + 12 machines of 4 cores, and the *small* one 5 + 3. [The manual](figures-0.3.0/failures.md) has the release's figures.

## The timeout

Write *g* for the usual gap between pings, which is at least 30 ms. Two rules were built and run, on one busy machine, with three pauses of the leader each.

| Timeout, ms | Longest write, ms |
|---|---|
| 2*g* + 60 | 235, 187, 201 |
| *g* + 40 | 155, 126, 133 |

To compare false alarms, a build printed every gap over 35 ms, and each rule was replayed on runs with no fault in the log replicas.
Any replica's silence counted as if it had led. An alarm needs one peer past its timeout and three past their patience. Appends flow between
pings, so 10 ms was taken off each gap. It is a replay, and these elections did not happen.

| Timeout, ms | Full cluster, 434 s | Small cluster, 429 s | One busy machine, 212 s |
|---|--:|--:|--:|
| Fixed 50 | 0 | 1 | 8 |
| Fixed 100 | 0 | 0 | 2 |
| *g* + 40 | 0 | 0 | 3 |
| *g* + 60 | 0 | 0 | 0 |
| *g* + 90 | 0 | 0 | 0 |
| 2*g* + 60 | 0 | 0 | 0 |

So the rule that meets the target of 200 ms would depose a healthy leader about once a minute on a busy machine. No false election is a floor, so it lost.
It is one line of `timeout` in the log's measurements of its peers: `usual_gap.max(ping + TICK) + ping * 2 + distance * 3`.

**The third rule, which is kept, is *g* + max(*g*, 80)** (`868266c`). The 60 on top of the doubling was why the worst pauses cost 241 and 356 ms. A stall of 60 ms now
makes the timeout 140 and not 180, and the least is 110. The doubling stays for machines whose gaps pass 80 ms, where stalls have a long tail. It is never below *g* + 60, which had no alarm above.

**A sick leader taught its followers patience.** The gaps of a capped leader were remembered for up to a minute, so a pause 30 s later
cost 356 ms. They were forgotten only if the old leader stayed slow, and a capped one does not: a follower sends little. Now they are also
forgotten once the new leader has carried the load (`e5693a1`).

## After the election

The election was only half of the wait across three sites: it was over in 337 ms, and the longest write took 715. A write that the old
leader had lost was sent again with its old snapshot, which a new leader always refuses. Checking its reads first saves a round trip, and any
conflicts are found a round trip sooner (`8265561`). Three pauses then cost 569, 545 and 577 ms. Their elections were also 20 to 55 ms quicker, so not all of that is the change.

Two more round trips were then taken out (`868266c`):

- **The new link** is an entry that must commit and be fed before anything is sent. A projection asked for it only once a follower had told it who led. Now it asks every
  replica while it searches. The term's first entry could open every link instead, but a new leader would have to know which projections' processes are alive.
- **The pre-vote** begins a round trip before the timeout ends. Hearing the leader cancels it, so the candidate still needs the whole silence.

On one overloaded machine at 3,000 a second, a pause cost 527 ms before and 449 after. A lost site cost 621 and 601 before, and 684 and 573 after, which shows nothing:
in the worst, that machine's gaps had put off the first pre-vote until 260 ms.

## A slow leader

| Detector | Capped at 10 Mbit/s on one machine: voted out after | Longest write |
|---|--:|--:|
| Round trips that have been measured | 524 ms | 513 ms |
| Also counting a ping that is overdue (kept, `89c3a7e`) | 268 ms | 263 ms |

The evidence of a full link arrives over that link. One follower had a slow sample at 41 ms, and the second that it needed at 336. Now silence
stands in for the second sample, but only after a slow first one. So a paused leader is still a matter for the timeout, and begins no trial. With caps of 20 and 30 Mbit/s it took 220 ms.

### Telling a fault from overload

| Design | `overload` seeds that fail | A burst that fills the link |
|---|---|---|
| Depose at once, and put the next leader on trial under three quarters of that load | 6 of 200 | Costs a change |
| The same, with half | 2 of 600 | Costs a change |
| Depose at once only under a load that was just carried well (kept, `868266c`) | 0 of 1,600, with those two among them | Costs none for 2 s |

**Wrong guess:** that the load under which a leader was deposed is what the next should carry. It was measured for a fifth of a second
while queues filled, and in the simulator it read 150 where any leader could keep up 82 to 121. So the next leader seemed slow under a *lighter* load. Widening the margin
made that rarer, and opened a band of loads at which a trial could neither pass nor fail. The load was also counted in entries, so a bulk load looked light.
On the full cluster, about one overload in six cost a change, as did one bulk load and one first start. A change costs writes 32 to 84 ms.

The kept design compares only with loads measured for two whole seconds, in bytes. A fault does not raise the load, and an overload does. A lasting overload that
fills the leader's link still costs one change, since no follower can tell it from a capped link without trying.

## A slow projection

Staleness raised a false alarm. The last projection to apply a 60 MB entry was 3.5 s staler than its peer, and closed its sessions. Excusing
staleness when the log announces such an entry cured that. The next run showed the same on the projection that *sends* it, before the log has heard of it. Now
any node's announcement counts.

Requests that were already waiting stayed when a projection shed, for up to 2.9 s. Shutting their sockets would have left writes in doubt, and cancelling their statements would have
ended a long `COPY` too. So only waits for a position or a commit point are ended, which have written nothing. The longest wait then was 1.08 s, most of it before the decision to shed.

**Wrong guess:** that an emptied projection hurt the others' clients, who waited 1.3 s. The tool's own send delay reached 1.2 s in that second: it was logging in
1,066 clients on two small machines. Its login threads are now limited, and run at a lower priority. That case was not run again; with twelve projections and eight load machines, the longest write was 61 ms.

## Earlier runs

The longest write, in ms, or for a slow leader the seconds until waits were usual. The first three columns have the timeout 2*g* + 60 and the trial.

| The leader is | Full, 35,000 a second, `e5693a1` | Small, 25,000 | One machine, 10,000 | 5 + 6 or 5 + 7, 25,000, after `868266c` |
|---|---|---|---|---|
| Killed | 58, 43, 52 | 87, 45, 52 | 26, 26, 27 | 35 |
| Paused | 177, 201, 241 | 253, 267, 356 | 230, 182, 185 | 238, 197 |
| Cut off | | 227 | 297, 198, 150 | |
| Without power | | 232 | 169, 194, 153 | |
| 30 ms late | 0.4, 0.4, 0.3 | 0.3, 0.4 | 0.3, 0.3, 0.3 | |
| Capped | 0.3, 0.7, 0.3 | 0.3, 0.5 | 0.3, 0.4, 0.4 | |
| Stopped for 40 ms in 50 | | 0.4, 0.4 | 0.5, 0.4, 0.4 | 0.5 |

In both of the last column's pauses the next leader was elected within 135 ms. A kill, which leaves few writes waiting, is over in 35. So the rest probably goes on the 3,000 writes that wait by then, and their conflicts.

With log replicas of 2 cores on busy hosts as heirs, every change of leader left writes' 1% near 40 ms, against 14 before it. One of them lost 15% of its time to its host, and led for 100 s without
being voted out. It came after a change that was in doubt, so only a load that it had once carried well could have deposed it. Whether it was ever *clearly* slower was not recorded.

Across three sites on one machine at 10,000 a second, build `1e4ec89` cost 569, 545 and 577 ms for a pause and 809 for a lost site. Its clients were in their projections' sites, and the release's were not, so the two cannot be compared.

**A pre-vote's grant could go stale.** In one simulator seed of 40,000, a delayed leader's appends reached a voter between its pre-vote and its vote. It then refused the candidate, whose log had become the shorter.
A voter that grants now ignores the old leader for one exchange.

## Fixed durations

Counting `Duration::from_…` with a number, outside tests, in the crates that a node runs:

| | `log` | `fetch` | `projection` | `node` | `cluster` | `session` | Others | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.2.0 | 15 | | 47 | 30 | 8 | 12 | 9 | 121 |
| With measured timeouts | 26 | 12 | 48 | 38 | 8 | 12 | 10 | 154 |
| 0.3.0 | 22 | 15 | 44 | 35 | 7 | 10 | 13 | 146 |

The aim was fewer than 0.2.0's, and there are more. The election timeout, check-quorum, the order of candidates and leases follow measurements, but each measured value
brought its own bounds and periods. A second pass made five more follow a measured round trip: reopening a link, presuming a proposal lost, asking the log again, waiting for a proof,
and deciding that commits have stopped. It merged nine that had to agree with another. Rewriting the rest as multiples of each other would lower the count and change nothing, so it was not done.
A projection's choice of source is still all constants, eight of them.

## Missed bounds in the simulator, before 0.2.0

Four seeds in 100,000 missed a time bound ([bugs.md](bugs.md) has each). Fixing those four and running
another 100,000 would have found four others, as it had twice before.

### Hunting near misses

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

### Back-off was the wrong tool

The wait after a failed election doubled, up to 3.2 s, so that disks which take long over a vote could finish.
But the count of leaderless terms says nothing about the disks now. An earlier fix cut the wait for a candidate
that had every answer, and so missed the voters of a dead one.

The replica with the slow disk knows that it is slow. It now refuses polls until its vote is saved and sent.
A poll needs a quorum, so no new term starts until a quorum has finished voting in this one, and the wait can
stay at 100 to 200 ms. `lost-candidates` ends with 300 ms disks to check that.

### Late appends

| Way | Trouble |
|---|---|
| Count only the newest round (the old rule) | The last append may itself be late. A restarted follower knows no newer one. |
| Echo the follower's own clock back to it | A follower whose acknowledgements are lost takes a live leader for dead |
| Keep the least delay ever seen, and discount by it | A queue that builds under load looks like silence to every follower at once |
| Compare each append with the one before, allowing 10 ms and a microsecond a byte | Chosen. A backlog of large or frequent messages is never late, and a lone straggler is. |

A poll also carries its sender's estimate of the leader's clock, which covers the restarted follower. Only the
last row was built.

### The hole that nobody could prove

The note left with this bug asked for a way for peers to prove the committed part, by terms. There is none:
a frame's term is its writer's, which may be far past the term of its commit point. But no proof is needed. A
damaged replica already counts toward the minority that may forget, so it may simply forget, and come back
unconfirmed. The election then needs every replica, and picks the log that has the entry. It does so only if
some peer's log is long enough, so that a loss past the bound still stops the cluster instead of passing unseen.

### Three seconds for a displaced replica

The wait keeps an old process from taking its name back while its replacement restarts. The simulator allowed
it only before the first commit, and two seeds committed once at the healing. Widening the check was the
easy way. Instead the wait is 200 ms when nothing can commit anyway. The price is that an old process which
still runs gets back in sooner during such an outage. It is within the same budget of faults as before, and
`member replace` revokes its key.
