# H3: a leader that no projection reached kept the lead

## Found by

The `promises` tester, a model (promises-3).

## How it showed

With only the links between the leader and the projections cut, nothing was served for as long as that lasted.

## Cause

Only followers judged a leader, and they heard it well.

## Fix

A projection with no connection to the leader tells the followers that answer it, and their pings carry the count. The leader hands over to one that has more such projections than it serves itself. Each such move raises the number served, so the lead does not go round. The old leader then stands back for ten minutes, or the followers would find a more distant heir slow and undo the move.

## Tests

The scenarios `leader-without-projections` and `slow-leader-in-reach`, and `availability/leader_without_projections`.

## Cost

One more message, and one more field in a ping.

## Other ways, and what is left

Silence alone is not enough to complain of. Asks wait behind a large proposal, and a handover would have it sent again for ever. A majority of all the projections is the wrong test too, since some may be down.
