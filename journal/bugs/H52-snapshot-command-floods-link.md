# H52: `archive snapshot` flooded the link to the archive

**Found by** the `cachefix` tester, a model. The fix of W176 caused it, and no release has it.

**How it showed.** At 4 MB/s, with 24 MiB of small parts, there was no snapshot after 75 s, and the archive was 76 s behind.

**Cause.** At every poll the command read all the small parts. It gave up on a look after 2 s, but the download went on, so they piled up.

**Fix.** It polls only the projections, and looks at the archives once all are said to have the snapshot.

**Not changed.** Where a look takes over 2 s, this command and `archive status` give the projections' word.

**Test.** The timed `archives/snapshot_command_floods_link`.
