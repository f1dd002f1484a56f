# R91: a restore that is run again fails on a node's own disk, or leaves it

**Found by** the `operator` tester, a model.

**How it shows.** A node's folder is on another disk, and a restore fails midway. The next run cannot remove a mount point. A link it deletes, and then writes to the wrong disk.

**Cause,** by reading. `HeldHome::clear` removes the folder, where it should empty it. `init` uses it too.

**Fix.** The file `unfinished` names the new cluster's id before any node's folder is written. The next run empties a node's folder only if its label has that id and no process holds it. The label goes last.
Anything else stays, and the run is refused. A node's link or mount point is never removed.

**Cost.** What 0.5.0 left behind a link or a mount point has no such proof. The error names the folder, and the operator empties it.

**Keys and bundles** have no label. Their link was at first deleted, and the second run wrote them under `--dir`. Refusing them stopped ordinary work, as the `opsfix3` tester, a model, showed.
Now `unfinished` gets a digest of the keys as soon as they are written behind such a link or mount point, and the next run empties it only if that still matches. A mark in the folder was not chosen, since it would outlive keys that were copied over it.
A run that is killed in the moment that it writes or deletes the keys leaves no match, so the next names the folder and stops.

Bundles had a digest too at first, and the `archfix4` tester, a model, broke that twice. They are written hours after the folder was found empty, so the digest covered an operator's own files, which were then deleted. And a run that was killed while it packed had none.
Each bundle is now told by its name and by the cluster's id at its start: `second_restore_deletes_others_files` and `killed_restore_stuck_on_linked_bundles`.

**`lost+found`** no longer counts as content, and is neither copied to other nodes nor bundled.

**Tests.** `operations/second_restore_leaves_its_disk`, `second_restore_erases_linked_log`, `restore_stuck_on_linked_keys` and `second_restore_keeps_others_keys`.

**What failed.** Emptying the folder through its link passed the script. The `diskfix2` tester, a model, showed that it erases another cluster's log which has since been put there: `operations/second_restore_erases_linked_log`.
