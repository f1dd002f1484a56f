# H14: a full leader handed over to a replica that could not commit

## Found by

The `core` tester, a model (core-2).

## How it showed

When the second disk of three filled, every read and login was refused too.

## Cause

The leader gave way to any follower with room, without asking whether a majority had any.

## Fix

Pings say how many ready replicas their sender hears. A leader that is not stopping hands over only to a follower with a ready majority.

## Tests

`a_full_leader_stays_if_nobody_else_could_commit` in `crates/log/tests/log/sick_disks.rs`, and `availability/full_disks_stop_reads`.

## Cost

Two more fields in a ping. `daybook lead` moves nothing while most disks are full.

## Other ways, and what is left

The first version had the follower give a verdict. That counted the leader as ready for 40 ms after its disk had filled, which was long enough to hand over. So the count leaves the leader out, and the leader adds itself.
