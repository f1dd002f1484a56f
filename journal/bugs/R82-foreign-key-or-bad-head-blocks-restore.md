# R82: a foreign key or a bad `head` blocked a restore, and an old folder stopped a cache's archive

**Found by** the `archive` and `operate` testers, models.

| It showed as | Cause | Fix |
|---|---|---|
| Someone's key with a tab failed `verify`, `restore` and `backup` | Every listing ran on through the whole place | It asks for its own prefix |
| An empty prefix with a folder's marker was refused | The marker counted as a file | It does not |
| `restore --position` failed if `head` or the last part gave a read error | Only wrong bytes counted as damage | So does an error that names the file itself, three times in a row |
| It failed without `head` if the last part was swapped | The search for the cluster's id passed over losses alone | It passes over any damage |
| `archive stop` from an old folder took the archive from a cache | The command checked its own list of members | The projection that commits the change checks too |

By the third cause, a part on a bad sector was never mended, and if it was the last, no writer could go on. It is now written again. A snapshot's files keep the error, since a blip would condemn the snapshot.

**Tests.** `archives/other_keys_block_bucket`, `unreadable_head_blocks_restore`, `bad_sector_stops_archive` (by the `operator` tester, a model) and `stale_folder_stops_caches_archive`.
