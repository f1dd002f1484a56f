# H53: an archive that was full for a second got no more snapshots

**Found by** the `cachefix` tester, a model. The fix of H43 caused it, and no release has it.

**How it showed.** Another's file filled the disk during a small snapshot, and was deleted. Every later attempt copied the whole store, for which there was no room.

**Cause.** A publisher that met a full disk rejected its attempt. That puts the kept files in doubt, until a whole copy is confirmed.

**Fix.** It abandons the attempt, so the next builds on the kept snapshot.

**Test.** The timed `archives/brief_full_archive_ends_snapshots`.
