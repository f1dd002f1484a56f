# W105: `backup` exited with 0 beside a damaged older part

**Found by** the `operator4` tester, a model.

**How it showed.** One bit was flipped in the second of five large parts. Most runs exited with 0, also after one had found it, and `restore` failed.

**Cause.** Each run read some older parts from a random one on, and remembered nothing.

**Fix.** Each file has Reed-Solomon parity, so `restore` reads past small decay that no run has seen. Runs read all parts in rounds of at most a week, and none succeeds beside a part
that has gone unread for 30 days. What they find they mend, from the parity or the log. See [archive-format.md](../archive-format.md).

**What is left.** Damage beyond the parity is found only in its turn, as the proof below says it must be. Since [W190](W190-backup-beside-lost-part.md), that holds only for `--quick`.

**An earlier attempt.** 0.4.0 read a sample in turn. With its two limits lifted, each run tests every part, and that script passes. These are seconds for a run with nothing to add: a debug build,
a local folder dropped from the page cache, 32 shared cores at a load of about 45, three runs each.

| Backup | With the sample | Reading all |
|---|---|---|
| 256 MiB | 0.09 to 0.12 | 0.23 to 0.31 |
| 1,024 MiB | 0.11 to 0.14 | 0.80 to 0.91 |

That is about 1.3 GB a second. Seven years are sized at 6 billion entries and about 870 GB: 11 minutes a run on this disk, and 2 hours from S3 at 1 Gbit/s.
At an unbroken 25,000 writes a second they are 5.5 trillion entries and 800 TB: a week a run. A backup could then not run every minute, and a disaster would lose
the writes of a whole run's time. That is worse than the bug, so it was undone. A larger sample would pass the script, and only move the bug to larger backups.

**Why no cheaper fix exists.** Take a run that exits with 0, and a byte of a part that it did not read. Flip that byte, and leave the size and the time alone.
The run sees exactly what it saw before, so it exits with 0 again, and the restore fails. So a run that never does so reads every byte. Storage's own checksums do not help:
a folder has none to ask for, and S3's are those of the upload. Redundancy only raises the number of unread bytes that must be flipped, unless the bytes that a run reads
are enough for a restore, which is again the whole log. And even a run that read everything could not vouch for a byte a moment later.

**Tests.** `crates/backup/tests/backup/damage.rs`, and the scripts `backup_misses_damage` and `backup_misses_silent_damage`.
