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
