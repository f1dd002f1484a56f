# R104: a bad sector makes a snapshot useless, though parity covers it

**Found by** the `operator2` tester, a model.

**How it shows.** `restore --leave-log` copies and replays the whole log instead. Its result is right.

**Cause,** by reading. As in [H54](H54-bad-sector-keeps-cache-empty.md), a snapshot's files keep their read errors, so nothing reads around the sector.

**Fix.** After such an error the whole file is read around its bad sectors. If the parity makes that whole, it is used, by caches too. If not, the error stands, so a blip still condemns no snapshot.

**Cost.** A cache that needs the bad sector reads its whole piece.

**Test.** `archives/bad_sector_defeats_snapshot`.
