# R103: one corrupt inode made a whole archive unreadable

**Found by** the `operator2` tester, a model.

**How it showed.** On ext4, `restore --position` failed for a position before that file. The tester cleared a real inode. The test gives the same error through a library, since loop devices need root.

**Cause.** A listing passed on the error of any one file.

**Fix.** Such a file is listed as empty, as it is read. So it counts as decayed.

**Cost.** None was seen.

**Test.** `archives/bad_inode_blocks_restore`.
