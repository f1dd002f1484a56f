# H21: while most disks were full, any election ended all reads

## Found by

The `ledger` tester, a model.

## How it showed

With two of three disks full, a restart of the leader made every read and login fail.

## Cause

A leader gave no commit point until its first entry had committed.

## Fix

Acknowledgements say where the follower's disk ends, and what it knows to be committed. The leader takes the highest of those commit points. If a quorum in its term has nothing on disk past it, no earlier term has committed more, or ever will, so it answers reads. It is the argument for elections: that quorum would have voted for a log that ended there.

## Tests

`reads_outlast_the_leader_while_most_disks_are_full` in `crates/log/tests/log/sick_disks.rs`, and `availability/restart_on_full_disks`. The model has the property "no quorum hides a commit", and finds the mistake of counting any majority.

## Cost

Two more positions in an acknowledgement.

## Other ways, and what is left

A reserve on each disk would have to hold the uncommitted tail, which can be 96 MiB.

Reads still wait if the running replicas cannot tell whether an entry committed: for example, one is down, one is full, and the third has an entry that the full one lacks.
