# W197: a lone replica starts on an open segment that was cut short

**Found by** the `storefix` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** After a reboot, with its open segment cut to 4 KiB and an empty projection, a cluster of one log replica served 22 of 300 acknowledged rows.

**Cause,** by reading. W180's fix asks only for one frame. Open segments are made at fixed sizes, so the length may show the cut, unless the file was growing.

**Test.** `recovery/lone_starts_on_cut_segment`, which is expected to fail.
