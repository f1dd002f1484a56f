# S52: a log replica with a read-only `cluster.toml` fed a removed projection again

**Found by** reading, as a known issue of 0.5.0. The `suspects` tester, a model, showed it.

**How it showed.** `member remove` succeeded. After a restart with its peers down, that replica sent later entries to the removed projection.

**Cause.** The list of members and the revocations were both kept in that one folder.

**Fix.** A node that cannot save a revocation there saves it in its data folder, which it must be able to write. A start reads both. The file holds the signed list, so that comes back into force too.

**What is left.** A node that can create a file in neither keeps the revocation in memory, and tries again every two seconds. `member remove` names it as not told.

**Cost.** One more listing at a start.

**Test.** `access/read_only_folder_revives_key`.
