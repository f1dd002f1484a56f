# W176: `archive status` and `stop` vouched for what could not be restored

**Found by** the `archive` and `suspects` testers, models. K4 and K66 were known.

| It showed as | Cause | Fix |
|---|---|---|
| A relinked folder got only `head`, and its parts went to the old target | `object_store` resolved the link once, and drafts each time | Each call opens the folder, works through that handle, and checks that the name still leads there. One step of a worker sees one folder |
| A mount that went just before a write left a new archive on the local disk | A check of `head`, and then a write by path | Both go through the one handle |
| `stop` did not wait after a restart, and vouched for an emptied archive | An empty survey passed, and so did a remembered head | It waits for each place in the settings, and then reads each as a restore would |
| After a rollback, `archived_position` covered writes that no archive had | Any head was believed | A head counts once its hash is found in the log, and stops counting when the place holds less |
| Keeping a lost mount listed filled the local disk | `set` claimed every place | A listed place is begun again only with `--start-again` |
| An emptied archive reported its snapshot for ten minutes | Only the sweep listed it | Manifests are listed every 5 s |

`status`, `set` and `snapshot` also look at the place themselves, since a report is up to 5 s old. Small parts that no uploader owns are read while idle.

The `storefix` tester, a model, found two gaps in the first fix. Small parts counted by their names, so an emptied one passed. And a projection that was cut off from the log stopped looking, while its report stood.
Having it look on was not enough, since it may first wait a minute for the log. So if the command and any projection find nothing, another's word counts only if it shows progress.

**What was weighed.** A handle that is kept open would make `umount` fail, so none outlives its call. Failing for good once a name leads elsewhere would stop caches, which check every byte by hash, so they follow the name.
Beginning a listed place again when the list is unchanged needs no option, but then repeating a command would fill the disk.

**Cost.** `stop` reads each archive for up to 15 s. `archive status` reads the small parts of each, at most about 32 MiB, or waits up to 7 s where it cannot. Each projection asks the log for one hash a second for each archive.

**Tests.** `archives/claims_are_restorable` follows every claim with a restore. It found that `status` still gave an emptied archive's position if another thread than the uploader had failed first.
Also `cut_off_projection_vouches`, `status_vouches_for_emptied_small_part`, `relinked_archive_splits`, `stop_after_restart_skips_wait`, `stop_vouches_for_lost_archive`, `archive_healthy_after_rollback`, `mount_lost_at_write` and `lost_archive_restarts_locally`.
