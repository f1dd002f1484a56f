# W177: the off-site keys could not open the archive, and new archives could lie in the old

**Found by** the `suspects` and `archive` testers, models.

| It showed as | Cause | Fix |
|---|---|---|
| Keys that were copied before the first `archive set` restored nothing | That command made a random key | The first key is derived from `checkpoint.key`, as the backups' is |
| The steps after a disaster overwrote the old archive's only key | A restored cluster made a key file of its own | It inherits the file |
| `archive set OLD/a OLD/b` passed, and deleting `OLD` took every copy | Only the working places in the command were compared | A new place is compared with the failing ones, those being left and the parent's, before anything is created. `trim` compares the parent's too |

**What was weighed.** `archive set --keys COPY` could have tested the copy, but would break every present caller, and help only one copy.
Deriving gives nothing away: whoever has `checkpoint.key` is a log replica or the operator, and both were given the archive's key.
`rotate-key` is now the only step that makes a key, and it writes the copy first.

A cluster that 0.5.0 restored has not inherited the file, as the `storefix` tester, a model, found. So `archive set` writes none where it may be a restored cluster, and log replicas derive the key too.

**What stays.** A key that 0.5.0 made is only in `archive.key`. No node can see the off-site copy, so the changelog asks for one `verify` with it.

**Tests.** `archives/offsite_keys_lack_archive_key`, `disaster_steps_lose_old_key`, `upgraded_heir_loses_old_key` and `new_archives_inside_old`.
