# R97: one bad sector stopped a restore, though parity covered it

**Found by** the `cachefix` tester, a model. 0.5.0 has it.

**How it showed.** One sector of a part of 4 MiB gave `EIO`, and `restore` failed. With zeros there, it succeeded.

**Cause.** A read error cost the whole file, so the parity never saw the rest.

**Fix.** A folder reads around a bad sector, and leaves zeros for the checksum to find. It gives up after more than parity covers. A snapshot's files keep the error, as in R82.

**Test.** `archives/bad_sector_defeats_parity`.
