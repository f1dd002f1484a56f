# R94: one lost part hides sound earlier ones

**Found by** the `storefix` tester, a model. **It is a limit.** The fix of W180 caused it, and stays, since the old bug served a fork's entries.

**How it shows.** After `restore --leave-log`, with one part gone from the only archive, entries of earlier parts get `YD003`. 0.5.0 served them.

**Cause.** An archived entry is served only with a proof, and theirs passes through the lost part.

**Why no fix was built,** by reading. The next part's edge has one hash over the earlier entries and the lost ones together, and the chain runs through the lost ones too. So nothing that is left ties the earlier parts to the floor. Only their signatures remain, which a fork has too.

**Test.** `recovery/lost_part_hides_earlier_parts`, which is expected to fail.
