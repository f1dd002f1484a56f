# W178: old proofs, or mending, stopped a sound archive

**Found by** the `archive` tester, a model. With one archive of a trimmed cluster down, one auditor's old proofs gave new checkpoints `YD003`, and the other archive stood still.
Two archives that had each lost an old part stopped in the same way.

**Cause.** One thread on each replica answers every question about the tree, and it read old entries itself. Each old proof held it for 5 s, and abandoned ones stayed in its queue. Every new part needs a checkpoint from it.

**Fix.** The tree asks for a tile from below the floor, and another thread reads it. The question is set aside meanwhile, and turned away after 5 s. Tiles do not queue, so none is begun for a question that has gone.
A replica also asks last an archive that has kept any reader, or its trimming, waiting for a second. One that failed once is forgiven when it next answers.

**What was weighed.** A second thread with a copy of the tree would have had to hand back what it mended. Keeping the entries that a question reads has no bound, while a tile takes 8 KiB.

**Cost.** An old proof waits up to 2 ms more for each tile. The last 256 tiles stay in memory.

**Tests.** `archives/old_proof_stalls_sound_archive`, `mending_stalls_both_archives` and `hung_archive_hides_sound_one`.
