# R50: `status` called whole disks empty, and advised `restore`

**Found by** the `operator4` tester, a model. No release had it.

**How it showed.** All three replicas started while their newest sealed file gave `EIO`. A restart brought back every row, where the advice would have lost all since the last backup.

**Cause.** A replica that mends damage at its start reported its last position as 0, which is also what an empty one says. Before unreadable files were repaired, it exited instead.

**Fix.** It reports no last position. `status` says that entries could not be read, and advises checking the disk and a restart. The replica's own message no longer offers a backup as the next step.

**Tests.** `replicas_that_mend_at_their_start_need_a_restart_and_no_restore` in `crates/node`, and `operations/whole_disks_called_empty`.

**Cost.** `last_position` can be null for a running replica.
