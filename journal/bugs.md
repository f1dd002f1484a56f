# Bugs found by fault tests

## The log

"Log test" seeds are for `LOG_SEEDS` in `crates/log/tests`; the others are `daybook sim` seeds. A seed
replays only at the commit where it failed.

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| Log test seed 14, on the code of 567ce04 | A follower never caught up | Its "hashes differ" answer was overwritten, in the same step, by the "gap" answers to the appends behind it, so the leader rewound to the wrong place for ever | The first answer of an attempt wins (6aa5345) |
| Scripted: a missing segment | Never repaired under load | The scrub chased the growing end of the log and never began again | A pass has a fixed end (6aa5345) |
| Scripted: a full disk | A client stopped seeing commits | A follower that was sent nothing new kept its feeds alive | It falls silent (6aa5345) |
| Log test seeds 619, 1235, 2441, 2725 at 6aa5345 | A refused proposal committed | A deposed leader had its own uncommitted link at the same position, and judged the proposal too | Only a link that has committed at that leader is honoured (before 0df5658) |
| Seed 2848 just after 6aa5345; also stuck seeds such as 2552 | **The log forked** in a cluster of three | A replaced process drew a new incarnation at once and displaced its replacement, which fell behind and so was an old disk again, unnoticed. One more fault passed the bound | A leader keeps an incarnation that still answers, and a retired one returns only after three seconds alone (before 0df5658) |
| Seeds 1533 and 3532 after that fix | Failover took over 1 s | Delayed appends from a leader already cut off reset the election timers | Only the newest round counts (0df5658) |
| A 35 MB `COPY` on real processes; `experiments/large-entry` | Election after election, then `40003`. With a 60 MB entry, **writes did not resume** while the run lasted | The leader queued every piece of an entry in one step, and a connection's queue drops what passes 32 MiB, so the follower rewound for ever. The test networks have no such bound. Also, work on one entry outlasted the election timeout | Pieces are paced by the follower's answers, and large work is announced ([large-entries.md](large-entries.md)) |

## The projection

Seeds are `daybook sim` seeds on the simulator of that hour. None of these gave a wrong answer.

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| Seed 520, once the bound ran from the healing | A projection 2 entries behind was not current in 1 s | It chose to copy a peer at an assumed 100 MB/s, stopped following the log meanwhile, and never looked at the real speed. Each copy left it far enough behind to start another. | A copy that proves slower than replaying is dropped, and none is tried for 30 s (63b1ee6). Scenario `copy-slower-than-replay`. |
| Scenario `donor-dies` | When its first donor died, a damaged projection **emptied its store and replayed from position 1**, with a good donor in reach | The wait for a donor was counted from before the copy began, so any copy longer than the wait had used it up | The wait starts again when a copy ends (63b1ee6) |
| Scenario `slow-rebuild` | A paused projection gave up a healthy donor | Its own pause counted as the donor's silence | Time away is excused (63b1ee6) |
| Seed 10075 | Not current in 1 s | Patience with a source doubles after each move that brings no entries, to allow for a huge entry. In an idle log that is every move. It then stayed 480 ms with a cut-off replica that plainly said it was behind, twice. | A source that speaks resets the patience (a942357) |
| Seed 15228 | The same, with a source that answered once and was then paused | That fix covered only a source that was behind | Any message resets it (b11dba6) |
| Seed 13706 | No write for over 10 s | Both projections were damaged, and each waited 10 s for the other, to save replaying 45 entries | The wait is the time that the replay would take, from 1 to 10 s (b11dba6) |
| Reading, then a unit test | Every `REVOKE` and `advance_horizon` would take 10 s, until a restart | A projection removed during one roll call stayed in all later ones | It is dropped once nobody waits (a942357) |
| Reading; no seed has shown it | The durable position could fall, and the projection stop serving | A donor rolled back between its answer and its manifest would be installed although it was behind | Such a manifest is refused (63b1ee6) |

## Fuzzing

Seeds are for `DAYBOOK_FUZZ_SEED`. Each needs a member that sends something wrong but well formed.

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| Requests to the log, seed 61 | **Every projection stopped for good**, and a rebuild or a restore past that entry would have too | The leader committed a write to the store's reserved key space. Only the store refused it, after the commit. A horizon of the wrong length would have done the same. | `Body::decode` refuses both, so the leader answers `Malformed` |
| Messages between replicas, seed 23 | The next election overflowed | A term near 2^64 was believed and saved, and terms never fall | A jump of more than 2^32 is ignored (1d0823f) |
| Manifests, seed 4565 | A sum overflowed in opening the store | Impossible counts under a good checksum | The figures are checked (1d0823f) |

## The independent check, on real processes

| What happened | Cause | Fix |
|---|---|---|
| A lone statement got `40001` under packet loss and slow disks, though its client had seen no result (142 times on separate machines) | Running out of time between conflicts was reported as a conflict | It is `YD003` |
| A wiped projection took 4.58 s to replay what its reported rate promised in 3.46 s (1 of 2,352 catch-ups) | The rate counted only time spent applying, not waiting for a busy source | Waits count while the source has more |
