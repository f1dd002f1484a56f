# R127: a reader got `40001` after the horizon had passed a history that it had read

**Found by** the simulator, in 17 of 6,321 fresh seeds, such as 2064492688539686.

**How it showed.** A transaction read `history()`, a diff or the feed. The horizon then passed its snapshot, so a later query got `YD002`. Its `ROLLBACK TO` got `40001`.

**Cause.** It tried to move to a later snapshot, and got its old run back only if the results differed. Here the new run failed with `YD002`, which left it none.

**Fix.** A reader keeps its old run whatever stops the new one.

**Test.** The scenario `reader-outlives-its-history`.
