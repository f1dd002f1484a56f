# W175: a trimmed cluster that 0.3.0 began never starts again

**Found by** the `disks` tester, a model.

**How it showed.** With no fault, every log replica exited at every start, saying that entries were in the archives and none was open.
It took a trim while the newest sealed segment was from before 0.4.0, or a replica that took such a floor from its leader.

**Cause.** Those footers list no geneses, so a start read entry 1 to find them, and it was below the floor. A floor made from such a footer had the same empty list, and later footers inherited it.

**Fix.** A start reads nothing below the floor. A floor names its cluster, and only the last genesis matters, so an empty list stands for that cluster's own.
A footer with no list takes the floor's, if both named the same incarnations up to there. Otherwise it is another log's, such as that of a cluster restored from this one.
Filling the list when the floor is made would not have been enough: the folders that 0.5.0 left would still not start. No format changed.

**Cost.** None.

**Tests.** `recovery/trimmed_old_log_never_starts`, and `upgrades/each_release_is_trimmed`, in which 0.5.0 trims the logs of 0.1.0 to 0.4.0 and this build starts on what it left.
