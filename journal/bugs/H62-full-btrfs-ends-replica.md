# H62: on a full btrfs, a log replica exited at every start

**Found by** the `core3` tester, a model.

**Cause.** A start writes the last write and the floor again, since a failed sync may have left them only in the cache. A file system that copies on write needs room for that.

**Fix.** If that finds the disk full, the replica syncs the files, drops them from the cache, and reads them again. It starts if they are the same.

**Cost.** Dropping the cache is a hint. Where it is ignored, a failed sync and then a start on a full disk could leave one replica short of its last write after a power cut.

**Test.** `recovery/full_btrfs_ends_replica`, which needs `mkfs.btrfs` and a loop device. No test has a failed sync before it.
