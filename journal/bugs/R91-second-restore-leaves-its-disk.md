# R91: a restore that is run again fails on a node's own disk, or leaves it

**Found by** the `operator` tester, a model.

**How it shows.** A node's folder is on another disk, and a restore fails midway. The next run cannot remove a mount point. A link it deletes, and then writes to the wrong disk.

**Cause,** by reading. `HeldHome::clear` removes the folder, where it should empty it. `init` uses it too.

**Fix.** It empties the folder, and leaves a link or a mount point in place. `bundles` is still removed whole: a first version left a dead link there, which `a_founding_that_stops_at_the_bundles_can_run_again` caught.

**Test.** `operations/second_restore_leaves_its_disk`.
