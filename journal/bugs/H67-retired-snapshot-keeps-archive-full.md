# H67: a retired snapshot kept a full archive full

**Found by** the `operator4` tester, a model. 0.5.0 has it too.

**How it showed.** A third snapshot only just fitted, and the log took the last free room while the first waited out its grace. Nothing was archived again.

**Cause.** A sweep waited until the entry that decides the deletion was archived, and that entry needed the room. The pieces of a publisher that was killed stuck in the same way.

**Fix.** The wait is there because a restore goes by the archived log. So after 2 s of it, the sweep deletes all that the newest register does not need, and that no version from the archive's end on keeps. While uploads fail for lack of room, it spares only the newest of each version. Those versions come from the store's history.

**What is left.** If the horizon has passed both the archive's end and the register's version there, the sweep still waits. Snapshots that are taken while the archive stands still all stay until it moves.

**What failed.** It first spared both kept snapshots of each version. The `archfix4` tester, a model, filled the archive before the third was named there, so the first stayed: `archives/archive_fills_before_snapshot_is_named`.
Always sparing only the newest failed the seeded tests, which hold that every snapshot named by the archived log is whole. That is now given up only in a full archive.
The same tester made the one early sweep fail, and it was never tried again. It now repeats every 15 s: `archives/early_sweep_is_tried_once`.

**Test.** `archives/retired_snapshot_keeps_archive_full`. The seeded tests of snapshots run the early sweep too.
