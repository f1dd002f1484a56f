# R94: one lost part hides sound earlier ones

**Found by** the `storefix` tester, a model. **It is open.** The fix of W180 caused it, and stays, since the old bug served a fork's entries.

**How it shows.** After `restore --leave-log`, with one part gone from the only archive, entries of earlier parts get `YD003`. 0.5.0 served them.

**Cause.** An archived entry is served only with a proof, and theirs passes through the lost part.

**Test.** `recovery/lost_part_hides_earlier_parts`, which is expected to fail.
