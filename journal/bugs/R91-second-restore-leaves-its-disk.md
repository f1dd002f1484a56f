# R91: a restore that is run again fails on a node's own disk, or leaves it

**Found by** the `operator` tester, a model.

**How it shows.** A node's folder is on another disk, and a restore fails midway. The next run cannot remove a mount point. A link it deletes, and then writes to the wrong disk.

**Cause,** by reading. `HeldHome::clear` removes the folder, where it should empty it. `init` uses it too.

**Fix.** The file `unfinished` names the new cluster's id before any node's folder is written. The next run empties a node's folder only if its label has that id and no process holds it. The label goes last.
Anything else stays, and the run is refused. A link or a mount point is never removed.

**Cost.** What 0.5.0 left behind a link or a mount point has no such proof, nor has a linked `keys` or `bundles`. The error names the folder, and the operator empties it.

**Tests.** `operations/second_restore_leaves_its_disk` and `second_restore_erases_linked_log`.

**What failed.** Emptying the folder through its link passed the script. The `diskfix2` tester, a model, showed that it erases another cluster's log which has since been put there: `operations/second_restore_erases_linked_log`.
