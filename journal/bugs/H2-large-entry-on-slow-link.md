# H2: on a slow link, one large write stopped the log

## Found by

The `log` tester, a model (log-5).

## How it showed

At 8 Mbit/s a row of 7 MB never committed, nor did anything after it. At 25 Mbit/s one of 1.9 MB caused 15 elections.

## Cause

Only whole messages counted as hearing a peer, and one could outlast the longest timeout. Each new term sent the entry from its start.

## Fix

The transport reports every 20 ms that a message is still arriving. A follower takes that as hearing its leader, and acknowledges, so the leader hears it too. The simulator gives the same reports on a capped link.

## Tests

The scenario `large-entry-on-a-slow-link`, `a_message_that_is_slow_to_arrive_is_reported_meanwhile` in `crates/cluster/tests/network.rs`, and `availability/large_entry_wedges_slow_link`.

## Cost

A leader is not judged slow while messages over 256 KiB take more than 20 ms each to arrive. That had no bound, until [a later fix](H2-slow-leader-never-replaced.md).

## Other ways, and what is left

Pieces of 64 KiB would be compressed again for each follower and each disk, and would only move the limit to a slower link. Small writes still wait behind the large one (H11).
