# H61: a burst of writes filled a trimming cluster's disks for good

**Found by** the `core3` tester, a model.

**How it showed.** With no fault, 600 MiB of inserts left each disk of 360 MiB with 351 open and none sealed. Only a larger disk helped.

**Cause.** That of [H56](H56-catch-up-fills-disk.md), whose fix covered only catching up. Appends took the room that trimming freed before the sealing could, and only sealed segments are trimmed.

The tester also saw full replicas keep sealed, archived segments. By the code, a tree that has grown past the disk's end is never saved, and so never fails to be. Trimming waited for one or the other.

**Fix.** With three open segments and under 256 MiB free, a replica takes no more room until it has sealed one: it makes no spare, and writes only into what is allocated. If sealing has no room either, it counts as full. A tree whose save is five seconds overdue for that reason holds nothing back.

**Cost.** On so tight a disk, writes wait whenever sealing is a whole segment behind, and stop with up to 64 MiB free. A disk that an earlier release filled in this way still needs space once.

**Tests.** `recovery/burst_fills_trimmed_log_for_good`, and `a_burst_leaves_the_sealing_its_room`. The tree's part has no test of its own.
