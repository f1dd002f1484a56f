# S81: after `rotate-key`, an auditor's old keys still read new backups

**Found by** a tester's lead, which the `archive` fixer, a model, showed.

**Cause.** A backup's key was always derived from `checkpoint.key`, and `archive key` prints that one too.

**Fix.** `backup` writes with the newest key of `archive.key`, once a rotation has put one there. If the cluster has a newer one than the folder, it warns.

**What was weighed.** Taking the key from the cluster would need no copying. But if the operator has lost the file, every backup would then be useless, and a backup is the way out.
Refusing would stop a nightly backup for the same reason. The lone key of 0.5.0's `archive set` is not used, since the off-site copy may lack it.

**Cost.** Later parts of a backup need `archive.key`, as the archives do. A machine that lacks it uses the retired key, and cannot add to a backup that has the new one.

**Test.** `archives/retired_key_reads_new_backup`.
