# W213: a rolled-back cluster deleted the archive's only copy of its later writes

**Found by** the `operator2` tester, a model. R82's fix let a bad sector reach it.

**How it showed.** Every disk was rolled back, and the cluster rightly refused its archive. Then `head` became unreadable. Within 50 s the new history was written there, and 300 acknowledged rows in small parts were deleted.

**Cause.** A writer compared the log with the head and the last part. A head that is made anew claims nothing, so nothing spoke for the small parts.

**Fix.** Every writer, `backup` too, compares the furthest sound small part with the log before it adds a part. No small part is deleted until a part has passed it. That also covers one which was written just before its head would have been.

Mending had the same fault, as that tester read: a part that only seemed lost would be replaced from the new history. It now first finds the head's tip in the log itself.

**What was weighed.** Comparing each small part again as it is deleted would make every sweep wait for the log, or for another archive.

**Cost.** A listing and a read at each hand-over.

**Tests.** `archives/rolled_back_archive_loses_writes`, `a_part_that_seems_lost_is_not_written_again_from_another_history` and `another_history_adds_and_deletes_nothing_once_the_head_is_lost`.

**Still open.** With `head` deleted, such a cluster adds a snapshot there, and `status` says only that it lags, as the `diskfix2` tester, a model, found. No entry is lost: `archives/rolled_back_cluster_adds_snapshot`. No fix has been tried.
