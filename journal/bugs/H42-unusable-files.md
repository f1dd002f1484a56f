# H42: one unusable file, or a full disk, ended a log replica or kept it out

**Found by** the `disks` and `suspects` testers, models.

| It showed as | Cause | Fix |
|---|---|---|
| A replica exited for one copy of its floor | Each file had its own code to open or create it | `Disk::overwrite` sets an unusable file aside and makes it again. The floor, `end` and the tree's tiles use it |
| A full disk took no first floor, and then did not start | The files were made when first needed, and padded first | Their room is taken once there are two archives. Padding comes last, and one copy will do while the disk is full |
| A full replica never unlinked its old files | Its order was dropped if the floor had risen meanwhile | It unlinks what it has read back |
| An unwritable ring stopped backups | A witness must write before it answers | Its bytes move to new files |
| A bad frame below the leader's floor kept a replica out while no archive answered | A mending replica hears no floor | If the others have a leader and send nothing for 5 s, it goes on as an old disk |
| After a reboot, one unopenable file kept five replicas down | It waited for a leader, and the election for it | Setting the file aside after 5 s [lost writes](W224-passing-fault-loses-writes.md), and was undone. [See below](#an-unopenable-file-after-a-reboot) |
| Another log's tree head stopped signing (R82) | A tree beyond the log's end was taken for a log that is catching up | A confirmed replica has lost nothing, so it drops that tree |

**Why going on as an old disk is safe.** The replica starts unconfirmed, and gives nothing up until the others have a leader and a quorum without it. That was [not enough](W226-lagging-peer-vouches-for-lost-file.md).

**Cost.** 256 KiB on each replica that may trim. After a reboot, a fault that would have passed after 5 s now counts as one of the minority.

**What is left.** A replica still reads back all that it missed before it unlinks its old files. A ring that fails while it is open is renewed only at the next start.

**Tests.** `crates/log/tests/log/floors.rs` tries every whole-file fault of each copy, at a start and at a trim. The larger test of faults has no archives, so its laggards could not follow a floor. In `recovery/`: `stuck_floor_ends_replica`, `first_floor_on_full_disk`, `full_replica_never_sweeps`, `unwritable_ring_blocks_recovery`, `hole_below_floor_needs_archive`, `reboot_beside_unopenable_file`, and `side_file_faults`, which covers the rings, the trees' heads and the list of archives. `evidence/foreign_tree_head_stops_signing`.

**What the fix broke.** The `diskfix2` tester, a model, gave write errors for two starts, and both sound copies of the floor were set aside for empty files. A file now goes aside only once its successor is written: `recovery/write_errors_lose_floor`.

## An unopenable file after a reboot

**A `vote` is fixed.** The first idea was to drop it, since it holds no entries. The model refuted that: with one lost disk besides, a term has two leaders (`TermFromLog`). So each replica now keeps a `ceiling`, a term above all its votes. Entering a later term is always allowed, so after 5 s the replica goes on from there, or from its marker's vote if it has not rebooted. That gives up no promise.

It costs a file, two syncs in 2,048 terms, and a jump in the term when it is used. A folder that only 0.5.0 has run in has no ceiling, and waits as before. One that goes back to 0.5.0 keeps a true one for at least 2,048 terms. The test is `a_vote_is_replaced_by_one_as_late_even_with_no_leader`.

**An open segment is the limit of four replicas after a power cut.** Take two histories of replicas A to E, which end with a power cut.

1. All five have the log up to `n`. A's segment is destroyed.
2. A, B and C acknowledge `n + 1`. B and C come back with copies from `n`. A's segment is whole, and fails to open for a while.

Every process reads the same bytes and gets the same errors in both, for as long as that while lasts. Serving the first therefore serves the second, and loses `n + 1` although three replicas kept their disks. Only an operator can tell them apart, so `status` and the manual give the step. `after_a_power_cut_nobody_can_know_that_a_segment_is_spare` runs the second history.

A's other files would have to say where its log ends, which takes a second sync for every write. A note that is written only at a clean stop would not help after a power cut, and would be false once 0.5.0 had run in that folder.

**The step for a replica that is gone for good** had no test, and `status` gave `member replace` without `--disk-is-lost`, which is refused. `recovery/fifth_replica_gone_for_good` now takes both of its steps.

## A disk of 100 MiB that did not trim

It showed again, but also with no outage worth the name. Only sealed segments are trimmed, and an open one of 64 MiB cannot be sealed on such a disk. The manual asks for 300 MiB. Disks of 320 and 400 MiB filled during an outage, trimmed afterwards, and took 150 MiB more: `recovery/full_log_trims_after_outage`.

## Gaps in the fix of `vote`

The `logfix3` tester, a model, found three. Each needs a second fault on the same disk.

| Script in `recovery/` | Cause | Fix |
|---|---|---|
| `marker_vote_needs_ceiling` | Without a `ceiling`, nothing showed that the folder is this cluster's, so the marker's vote was not used | The open segments' marks show it too |
| `full_disk_loses_its_ceiling` | Raising it took a new file. One that had to be dropped was made again only with the next vote | It is written in place. A disk that has none tries again every two seconds |
| `full_disk_keeps_bad_vote` | The new `vote` needs 8 KiB | `vote.room` holds them beforehand |

Removing the bad `vote` would also free the room, but a crash just then would leave a disk that has forgotten its term.

Bytes that were written in place may be only in the cache, so each start syncs the ceiling. That costs two syncs, and the room 8 KiB.
At first each start also wrote it. The `logfix4` tester, a model, showed that a full btrfs then lost a sound one: `restart_on_full_btrfs_deletes_ceiling`.
No rule of elections changed. The last three tests in `crates/log/tests/log/unopenable.rs` show these cases on a simulated disk.
