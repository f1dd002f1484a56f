# W197: a lone replica starts on an open segment that was cut short

**Found by** the `storefix` tester, a model.

**How it showed.** After a reboot, with its open segment cut to 4 KiB and an empty projection, a cluster of one log replica served 22 of 300 acknowledged rows.

**Cause.** A segment that has lost its last frames has the bytes of a shorter log. Only the marker knew better, and a reboot clears that.

**Fix.** A lone replica writes its last synced position to a file `end` after each sync, and does not start behind it. That covers a cut, zeroed or older segment, and a lost newest one.

**What was weighed.** A segment's length would show a cut, but not while it grows, and never a zeroed end. Syncing `end` at each commit would double a commit's syncs. It is synced once the log has been idle for half a second. So a power cut under load, together with damage to just the frames that the system had not yet written `end` for, still goes unseen. So does the loss of both files.

**What failed.** That sync was first part of the write job, so on a slow disk the next commit waited for three syncs, and got `40003`. It is now background work. And `verify` did not read `end`. The `opsfix2` tester, a model, found both.

**Cost.** An open and a cached write for each sync. One client's median insert took 1.04 to 1.05 ms before, and 1.02 to 1.11 after: debug builds, three runs each, at a load of 70 on 32 cores.

**Tests.** `recovery/lone_starts_on_cut_segment`, `lone_idle_sync_fails_writes` and `verify_passes_cut_segment`. `no_fault_of_one_file_makes_a_lone_replica_forget` now tries each fault after a reboot too.
