# R91: a restore that is run again fails on a node's own disk, or leaves it

**Found by** the `operator` tester, a model.

**How it shows.** A node's folder is on another disk, and a restore fails midway. The next run cannot remove a mount point. A link it deletes, and then writes to the wrong disk.

**Cause,** by reading. `HeldHome::clear` removes the folder, where it should empty it. `init` uses it too.

**Fix.** It empties the folder, and leaves a link or a mount point in place.

**Test.** `operations/second_restore_leaves_its_disk`.
