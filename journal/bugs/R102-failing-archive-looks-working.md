# R102: an archive that took no write was reported as working

**Found by** the `operator2` tester, a model. The fix of W196 caused it, and no release had it.

**How it showed.** Every sync failed, but `status` had both projections failing in only 7 of 183 samples. So `archive snapshot` never ended on a full archive.

**Cause.** Any step without an error cleared the failure, even one that only waited or took the turn.

**Fix.** A step clears it only if the head has moved, or there is nothing to add.

**Tests.** `archives/failing_archive_looks_working` and `snapshot_waits_on_full_archive`.
