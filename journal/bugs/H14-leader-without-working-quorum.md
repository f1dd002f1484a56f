# H14: a leader that could not commit kept the lead

## Found by

The `core` tester, a model (core-4).

## How it showed

One link failed while the leader's neighbour was refilling. Three sound replicas of five were in touch, and nothing committed.

## Cause

Check-quorum counted whoever answered, so the leader never resigned, and the replica that heard both sides refused every pre-vote.

## Fix

A leader that has heard no ready majority for 550 ms hands over to a follower that hears one. Ready means confirmed, with room, near the commit point, and with no write that has taken 2 s.

## Tests

`a_leader_whose_neighbour_cannot_help_gives_way_to_a_quorum_that_can_commit` in `crates/log/tests/log/sick_disks.rs`, with a refilling, a full and a hung disk. The script is `availability/leader_held_by_refilling_replica`.

## Cost

None measured.

## Other ways, and what is left

Watching the commit point would miss an idle log, whose fresh reads fail too. It would also pass the lead round for ever when nobody can do better.

The first version looked at each heartbeat, and the script still failed: a projection that gets no answer asks so often that no heartbeat is ever due. The review of clocks had the same flaw. Both now have a timer of their own.
