# S40: a restored cluster's revocations refused the original's members

**Found by** the `audit7` tester, a model.

**How it showed.** Once a restored cluster had run in a machine's folder, the original projection could not start there again.

**Cause.** `restore` retires the old projections, and the files of the fix of S36 were named for the key alone.

**Fix.** The name is a hash of the cluster's id and the key.

**Cost.** None known.

**Tests.** `access/restore_drill_revokes_original`.
