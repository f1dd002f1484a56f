# H42: one unusable file, or a full disk, ended a log replica or kept it out

**Found by** the `disks` and `suspects` testers, models.

| It showed as | Cause | Fix |
|---|---|---|
| A replica exited for one copy of its floor | Each file had its own code to open or create it | `Disk::overwrite` sets an unusable file aside and makes it again. The floor, `end` and the tree's tiles use it |
| A full disk took no first floor, and then did not start | The files were made when first needed, and padded first | Their room is taken once there are two archives. Padding comes last, and one copy will do while the disk is full |
| A full replica never unlinked its old files | Its order was dropped if the floor had risen meanwhile | It unlinks what it has read back |
| An unwritable ring stopped backups | A witness must write before it answers | Its bytes move to new files |
| A bad frame below the leader's floor kept a replica out while no archive answered | A mending replica hears no floor | If the others have a leader and send nothing for 5 s, it goes on as an old disk |
| After a reboot, one unopenable file kept five replicas down | It waited for a leader, and the election for it | **Open.** Setting the file aside after 5 s [lost writes](W224-passing-fault-loses-writes.md), and was undone |
| Another log's tree head stopped signing (R82) | A tree beyond the log's end was taken for a log that is catching up | A confirmed replica has lost nothing, so it drops that tree |

**Why going on as an old disk is safe.** The replica starts unconfirmed, and gives nothing up until the others have a leader and a quorum without it.

**Cost.** 256 KiB on each replica that may trim. After a reboot, a fault that would have passed after 5 s now counts as one of the minority.

**What is left.** A replica still reads back all that it missed before it unlinks its old files. A ring that fails while it is open is renewed only at the next start. [Two full disks and a reboot](H14-reboot-beside-full-disks.md) is open.

**Tests.** `crates/log/tests/log/floors.rs` tries every whole-file fault of each copy, at a start and at a trim. The larger test of faults has no archives, so its laggards could not follow a floor. In `recovery/`: `stuck_floor_ends_replica`, `first_floor_on_full_disk`, `full_replica_never_sweeps`, `unwritable_ring_blocks_recovery`, `hole_below_floor_needs_archive`, `reboot_beside_unopenable_file`, and `side_file_faults`, which covers the rings, the trees' heads and the list of archives. `evidence/foreign_tree_head_stops_signing`.

**What the fix broke.** The `diskfix2` tester, a model, gave write errors for two starts, and both sound copies of the floor were set aside for empty files. A file now goes aside only once its successor is written: `recovery/write_errors_lose_floor`.
