# R104: a bad sector makes a snapshot useless, though parity covers it

**Found by** the `operator2` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** `restore --leave-log` copies and replays the whole log instead. Its result is right.

**Cause,** by reading. As in [H54](H54-bad-sector-keeps-cache-empty.md), a snapshot's files keep their read errors, so nothing reads around the sector.

**Test.** `archives/bad_sector_defeats_snapshot`, which is expected to fail.
