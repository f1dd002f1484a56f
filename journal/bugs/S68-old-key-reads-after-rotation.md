# S68: the old key opened writes from just after `rotate-key`

**Found by** a tester's lead, which the `store` fixer, a model, showed.

**How it showed.** In three of eight rotations, a row that was written after the command had returned was restored with the old key alone.

**Cause.** A projection looks at the settings four times a second. Until then its uploader went on with the old key.

**Fix.** Before each step, an archive's threads check that their key is still the newest. The uploader adds only entries up to the position at which it checked.

**What was weighed.** Having the command wait would not cover a projection that it cannot reach.

**Cost.** One lookup for each step. An entry is archived only once its uploader has applied it.

**Test.** `archives/old_key_reads_after_rotation`.

**A check before each step was not enough.** The `diskfix2` tester, a model, hung a projection's mount across a rotation, and it then mended a later part under the old key.
The check is now made where every part gets its checkpoint: the projection must have applied the part's last entry, and still find its key the newest.
So mending waits for a projection that lags. Test: `archives/mended_part_takes_old_key`.
