# R52: a replica fetched and rewrote a file that it could not replace, for ever

**Found by** the `operator4` tester, a model. [A fix of R3](R3-unopenable-file-ends-replica.md) caused it; no release has it.

**How it showed.** An idle replica wrote 285 MB in 20 s, and never mended its one 4 MB file.

**Cause.** The repair's last step, a rename onto the bad name, failed. That fix threw the copy away, and began again 250 ms later.

**Fix.** The rename now succeeds, as in [H40](H40-stuck-file-ends-replica.md), so the first repair ends the damage. The retry is deleted. Backing off was the other way, but would have left the replica without those entries.

**Tests.** Those of H40, and `recovery/repair_loops_for_ever`.

**Cost.** If the folder itself is so damaged that no name can be made, the replica exits.
