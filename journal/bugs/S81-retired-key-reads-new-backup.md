# S81: after `rotate-key`, an auditor's old keys still read new backups

**Found by** a tester's lead, which the `archive` fixer, a model, showed. **It is open,** and one fix was undone.

**Cause.** A backup's key is always derived from `checkpoint.key`, and `archive key` prints that one too.

**What failed.** `backup` wrote with the newest key of its folder's `archive.key`, and warned if the cluster had a newer one. The `opsfix3` tester, a model, showed that this was worse than the bug:

- Another cluster's file made a backup that the cluster's own keys could not restore: `archives/backup_takes_foreign_key`.
- A machine without the file could no longer add to a backup: `archives/backup_machine_stops_after_rotation`.
- After `archive stop` there was no warning.

Taking the key from the cluster was weighed too. If the operator has lost the file, every backup would then be useless, and a backup is the way out.
A fix must prove that the key is this cluster's, and add to a backup without opening its last part.

**Test.** `archives/retired_key_reads_new_backup`, which is expected to fail.
