# R91: a restore that is run again fails on a node's own disk, or leaves it

**Found by** the `operator` tester, a model. **It is open,** and one fix was undone.

**How it shows.** A node's folder is on another disk, and a restore fails midway. The next run cannot remove a mount point. A link it deletes, and then writes to the wrong disk.

**Cause,** by reading. `HeldHome::clear` removes the folder, where it should empty it. `init` uses it too.

**Test.** `operations/second_restore_leaves_its_disk`, which is expected to fail.

**What failed.** Emptying the folder through its link passed the script. The `diskfix2` tester, a model, showed that it erases another cluster's log which has since been put there: `operations/second_restore_erases_linked_log`. A fix must first prove whose the files are.
