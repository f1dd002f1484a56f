# S96: an answer that waits for its record can leave after a REVOKE

**Found by** a tester, a model. It is in 0.6.0 too.

**How it showed.** The log was paused, so a lookup waited for its record. Then its projection was paused, and a `REVOKE` on another projection returned. When the first one ran again, the row left.
The lookup had run before the `REVOKE`, but the manual says that a result which has taken over a second is checked again. Finished results that wait behind a slow statement or a late `Sync` leave in the same way.

**Cause,** from reading the code. A lone query's permit is checked when it has run, and not after the wait for its record or in the connection's buffer.

**What failed.** Lookups of one request were made to [share that wait](../fewer-wakes.md), which took twenty from 50 ms to 5.5. All twenty rows then left, where 0.6.0 lets one go. A `DECLARE` also stopped reporting its position.
That change was taken out, and is `experiments/fewer-wakes/shared-waits.patch`.

**Still open.** No fix of the older hole was tried. The check belongs where replies leave, once for all that are held, and shared waits can then return.

**Test.** `access/held_lookups_outlast_revoke`, which is expected to fail.
