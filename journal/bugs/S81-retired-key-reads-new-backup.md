# S81: after `rotate-key`, an auditor's old keys still read new backups

**Found by** a tester's lead, which the `archive` fixer, a model, showed. One fix was undone.

**Cause.** A backup's key was always derived from `checkpoint.key`, and `archive key` prints that one too.

**What failed.** `backup` wrote with the newest key of its folder's `archive.key`, and warned if the cluster had a newer one. The `opsfix3` tester, a model, showed that this was worse than the bug:

- Another cluster's file made a backup that the cluster's own keys could not restore: `archives/backup_takes_foreign_key`.
- A machine without the file could no longer add to a backup: `archives/backup_machine_stops_after_rotation`.
- After `archive stop` there was no warning.

Taking the key from the cluster was weighed too. If the operator has lost the file, every backup would then be useless, and a backup is the way out.

**Fix.** The cluster says which key is its newest, and the folder supplies it.

- `backup` asks a projection for the ids of the keys, or else the log replicas. It writes with the newest if `rotate-key` made it and the folder has it. So another cluster's key is never used, nor one that the operator has lost.
- `archive stop` and a restore keep all the ids, and not just the first, since their number tells a rotated key.
- A part under a key that the cluster names, and the folder lacks, is checked without being opened. The run goes on from its signed header.

**Cost.** A backup's parts from after a rotation need `archive.key`. Each run asks the cluster twice more. It all waits for cluster version 7, since 0.5.0 could not add to such a backup.

The `archfix4` tester, a model, restored a backup from before a rotation. That cluster names no rotated key, so it used the retired one in silence. It now warns, as it does whenever the folder has a newer key or nobody can say: `archives/restored_cluster_backs_up_under_retired_key`.
The folder's key is not simply taken, since a drill's would look the same.

**Tests.** In `archives`: `retired_key_reads_new_backup`, `backup_takes_retired_key_silently` and `rotated_backups_are_restorable`, and the two above.

## A refusal in place of the warning

The warning came after the parts were written, and a scheduled run that exits with 0 is read by nobody. So `backup` now refuses before it writes, unless it is given `--allow-retired-key`.
Giving such a machine the key was not taken, since nothing would then show that the operator has it.

A needless warning was harmless, but a needless refusal stops backups. So each reason was narrowed:

- With no projection up, any removed member made the cluster pass for a restored one: `archives/backup_warns_of_key_never_rotated`. The first entry now tells.
- A newer key in the folder counts only in a restored cluster. In any other it is another cluster's, or an unfinished rotation's: `archives/backup_takes_foreign_key`.

Two gaps in time were closed by reading, and have no test. A log replica's word counts only once it has searched up to the commit point. The key is checked again once the run has its goal, since a rotation may come between.

**Limits.** If the cluster was restored from before a rotation and the machine lacks the file, neither has a trace of it. A restored cluster with no projection and no archive of its own is refused even if no key was ever rotated: only a search of the whole log could tell.
