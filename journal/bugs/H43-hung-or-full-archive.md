# H43: a hung or full archive stopped trimming, archiving or a command for good

**Found by** the `archive` tester, a model.

| It showed as | Cause | Fix |
|---|---|---|
| No replica trimmed again after a hung folder was replaced, and `archive snapshot` never ended beside one | A call into a file system has no limit, and a blocked thread reports nothing | Each call runs on a thread of its own, which is left behind after 30 s without progress. Every caller then sees an ordinary failure |
| A snapshot that did not fit stopped the log | Its files were deleted only once an entry was archived, which needed their room | A publisher that meets a full disk, or 30 s of errors, deletes its own pieces and ends the attempt |
| A restored replica that had lost its floor never trimmed (by the `disks` tester, a model) | It waited to read back what lay below a floor that it no longer had | With no floor, it trims as any other does |

Joined small parts are now deleted even if the note of checks cannot be written. `archive snapshot` waits only while an attempt advances or the archive catches up, so it also ends if nobody begins one.

**What failed.** The sweep first deleted everything newer than the last held snapshot, without waiting. The seeded tests caught it: that includes a condemned snapshot which the archived log still names. Only the publisher knows that it never offered.

**Cost.** A thread for each call into a folder. A file that hangs is tried ever more rarely, which leaves under 200 threads in a day.

**Tests.** `archives/trimming_never_resumes`, `heir_without_floor_never_trims`, `snapshot_waits_on_hung_archive` and `snapshot_fills_archive_for_good`.
