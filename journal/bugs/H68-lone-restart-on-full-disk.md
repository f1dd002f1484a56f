# H68: a lone replica that restarted on a full disk gave no commit point

**Found by** the `core4` tester, a model. 0.5.0 has it too.

**How it showed.** Reads were refused until room was freed. With archives, nothing was archived or trimmed, so the disk never got any.

**Cause.** The disk had no room for the frame that records the last commit point. So the new leader held an entry that it did not know to be committed, and could not write one of its own term.

**Fix.** A lone replica starts with all that it holds committed. The rule about a leader's own term guards against a rival's log, and there is none. The start has synced those entries again.
The model has no lone replica, so the simulator's seeds with one replica are the check.

**What is left.** After a reboot the replica is unconfirmed, and feeds no projection until its disk takes one entry.
On a full btrfs it cannot save a vote, even in place, and so never leads. The `logfix4` tester, a model, showed that: `recovery/lone_restart_on_full_btrfs_stops_reads` is expected to fail. It needs an election with no saved vote, which was not tried.

**Tests.** `reads_outlast_the_restarts_of_a_lone_replica_whose_disk_is_full`. In `recovery/`: `lone_restart_on_full_disk_stops_reads` and `restart_on_full_disk_stops_trimming`.
