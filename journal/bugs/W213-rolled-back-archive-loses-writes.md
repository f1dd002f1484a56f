# W213: a rolled-back cluster deleted the archive's only copy of its later writes

**Found by** the `operator2` tester, a model. R82's fix let a bad sector reach it.

**How it showed.** Every disk was rolled back, and the cluster rightly refused its archive. Then `head` became unreadable. Within 50 s the new history was written there, and 300 acknowledged rows in small parts were deleted.

**Cause.** A writer compared the log with the head and the last part. A head that is made anew claims nothing, so nothing spoke for the small parts.

**Fix.** Every writer, `backup` too, compares the furthest sound small part with the log before it adds a part. No small part is deleted until a part has passed it. That also covers one which was written just before its head would have been.

Mending had the same fault, as that tester read: a part that only seemed lost would be replaced from the new history. It now first finds the head's tip in the log itself.

**What was weighed.** Comparing each small part again as it is deleted would make every sweep wait for the log, or for another archive.

**Cost.** A listing and a read at each hand-over.

**Tests.** `archives/rolled_back_archive_loses_writes`, `a_part_that_seems_lost_is_not_written_again_from_another_history` and `another_history_adds_and_deletes_nothing_once_the_head_is_lost`.

**A snapshot still got in,** with `head` deleted, and `status` said only that the archive lagged. The `diskfix2` tester, a model, found that.
A publisher compared only the head with the log. An uploader that found files beyond the commit point took itself for ill informed, without limit, or waited a minute for an entry that the log lacked.
Now a publisher compares the last part and small part too, and files that stay ahead for 20 s are reported as a head would be. That costs two listings for each snapshot.
Doing so at every look of the sweeper too slowed snapshots until `a_crash_at_any_step_costs_only_time` reached too few. A sweep already waits for a head that names its decision.
Tests: `archives/rolled_back_cluster_adds_snapshot` and `nor_does_it_add_a_snapshot_once_the_head_is_lost`.
