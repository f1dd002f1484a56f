# R66: `backup` across releases named no version

**Found by** the `imports` tester, a model.

**How it showed.** Against 0.3.0 it said "no log replica gave a commit point (log1 is serving)".

**Cause.** The search for a commit point dropped each connection's error.

**Fix.** It gives the reason for which each replica could not be reached, whatever that is. A replica of 0.1.0 is still called down.

**Test.** `upgrades/backup_names_no_version`.
