# S68: the old key opened writes from just after `rotate-key`

**Found by** a tester's lead, which the `store` fixer, a model, showed.

**How it showed.** In three of eight rotations, a row that was written after the command had returned was restored with the old key alone.

**Cause.** A projection looks at the settings four times a second. Until then its uploader went on with the old key.

**Fix.** Before each step, an archive's threads check that their key is still the newest. The uploader adds only entries up to the position at which it checked.

**What was weighed.** Having the command wait would not cover a projection that it cannot reach.

**Cost.** One lookup for each step. An entry is archived only once its uploader has applied it.

**Test.** `archives/old_key_reads_after_rotation`.

**Still open.** The `diskfix2` tester, a model, hung a projection's mount across a rotation. It then mended a later part under the old key, since it asks for its keys only before a step: `archives/mended_part_takes_old_key`. No fix has been tried.
