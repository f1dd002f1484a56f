# R147: a `synced` read needs the log just after its projection starts

**Found by** a tester, a model, tracing one failure of `stale-after` in `tests/faults`, with seed 595786472.

**How it showed.** In a storm, a `synced` role's `AS OF` read got `YD003` after 1 s, waiting for its record. Most log disks were stalled, and its projection's was not. The crowded machine was blamed.

**Cause.** No answer may rely on a projection's folder until the log has that folder's claim, or a lost folder could leave no gap. Until then `for_answer` in `session/src/witness.rs` makes every record wait as a `strict` one does.
A projection serves before that. After a plain kill the claim stands, and nothing need be written. After an empty disk or a reboot an entry must commit, and slow log disks delay both it and the witnesses.

These reads ran on five log replicas and two projections, with a wait limit of 1 s. A slow disk takes 0.4 s more for each sync, as in a storm.

| State | The first `AS OF` read of a `synced` role | The next three |
|---|---|---|
| Every log replica is paused | Answered at once | Answered |
| The log's disks are slow | Answered at once | Answered |
| The same, just after the projection was killed and started (twice) | Answered within 0.03 s | Answered |
| The same, after its disk was emptied (twice) | **`YD003` after 1 s**, waiting for its record | Answered |
| The same, after its marker was removed, as by a reboot | **`YD003` after 1 s**, waiting for its record | Answered |

The first run's record was not kept, so this is the only cause found that fits it, and is not proved to be its cause. The seed fixes the draws and not the timing, and it passed when it was run once more, for 155 s.

**Fix.** **It is open.** No answer is wrong, and no record is lost. `docs/read-log.md` now says so. A projection could refuse clients until its claim has committed, but then `strict` roles would be refused where the witnesses can serve them.

**Tests.** None. `stale-after` was left as strict as P53, so a storm can still fail it in this way.
