# W226: a replica gave up entries that only the leader had

**Found by** reading the fixes of [H42](H42-unusable-files.md), as a lead of the second check of 0.6.0. The `log` fixer, a model, showed it.

**How it showed.** Of three replicas, one had a full disk while 50 rows were acknowledged. A second got `EIO` for its open segment for a few seconds, and set it aside. The leader's disk was then lost, and all 50 rows with it. 0.5.0 does the same. Since H42, a hole below the floor was given up on the same terms.

**Cause.** A replica gave up part of its disk once pings showed a leader and a confirmed majority. That means that one of them has each committed entry. It was taken to mean that all of them do, but a confirmed replica may lag by any amount.

**Fix.** The replica asks its peers how much of their leader's log they have synced. It gives up nothing until a majority has all that the leader had when first asked. The question has a number that differs for each process, so that point is later than everything that this disk acknowledged.

**Not taken.** A ping says whether its sender is ready for entries, which does not say what it holds. Answering the leader as a new incarnation would need no new message, but would cost the replica its confirmation when the fault passes.

**Cost.** Two new messages, which go only to builds of cluster version 7. A damaged replica now waits while no majority of others is up to date: beside one full disk of three, or two of five. `status` gives the step for a file that is really lost.

**What the fix broke.** 0.5.0 cannot answer, so during an upgrade a damaged replica was never mended. The `opsfix3` and `logfix3` testers, models, showed it: `upgrades/damaged_replica_waits_beside_old_one`, `hole_waits_beside_old_replica` and `upgraded_replica_is_never_mended`. Such a peer now counts once it has given the hash of a late enough committed entry, and has then called its disk ready for five seconds. That is no proof: a slow disk with a long queue may still lack the entry.

**A replaced process.** The third check of 0.6.0 read that one which still ran would answer for its successor, which may lag. It now claims nothing once its log has retired it. If its log has not, its successor must hold more than it does before counting.
One that is cut off with a deposed leader knows nothing of its successor, and still answers. With three replicas that leader has the entry that retired it. With five, the damaged disk then counts as one of the minority.

**A `ceiling` after a rollback.** The same check read that 0.5.0 does not raise it. Every start of this release does, before it votes. So it is stale only if the term rose by over 2,048 under 0.5.0, and `vote` does not open at the very first start after that and a reboot.
No file that 0.5.0 writes could show this, but the `vote` itself. That disk is then an old one, within the minority.

**What is left.** A read error at the very end of a segment cannot be told from a torn write. That, and a hole whose last entry never committed, still make the disk an old one at once. It then counts as one of the damaged minority, even if the error would have passed.

**Tests.** `recovery/lagging_peer_vouches_for_lost_file`. In `crates/log/tests/log`: `nothing_is_set_aside_while_a_peer_that_completes_the_quorum_lags`, `a_replaced_process_vouches_for_nothing` and `what_follows_a_hole_below_the_floor_is_kept_until_a_majority_of_others_has_it`.
