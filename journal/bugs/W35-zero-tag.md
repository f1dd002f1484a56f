# W35: acknowledged updates were lost on one key in 2^32

**Found by** the `races` tester, a model, which read the certifier and searched for a key whose hash starts with 32 zero bits.

**How it showed.** With no fault, 1,600 acknowledged `SET fills = fills + 1` on id 1934945756 added under 500. A transaction
that had read a value since overwritten also committed.

**Cause.** The leader remembers written keys in buckets of four slots, by a tag: the high half of the key's hash. An empty slot
was all zeros, so it had tag 0. For a key with tag 0, `record` took an empty slot for the key's own, and the key ended up in
several. `since` returned the first, which was an older write.

**Fix.** Every tag has a bit set that an empty slot lacks. The bit comes from the offset's half of the word, since a body is under
2^31 bytes, so tags keep 32 bits of the hash. `record` asserts that a bucket has the tag once. It costs no memory and changes no format.

**The same mistake elsewhere.** The store's tail table keeps an id plus one beside its tag, and compares whole keys. The other users
of `KeyHash` are filters, or take an equal hash for a conflict. None has an empty value that a key can take.

**Tests.** `a_key_whose_hash_starts_with_zeros_conflicts_with_its_last_write` and `keys_that_share_a_tag_miss_no_conflict`, in the
log's tests, and the regression script `zero_tag_loses_updates`. About half of the simulator's random seeds now run with tags of three bits.
At first all did, until the `clocks` tester, a model, pointed out that none then ran with the real tags.
With the bit and the assertion taken out, both tests and `fixed_seeds_keep_every_promise` fail.

**What failed.** Weak tags were first given to the named scenarios too. The one that crashes in a 10,000-entry batch then got only
9,976 entries into its batch, presumably from false conflicts. Scenarios keep their workload, so they keep whole tags.
