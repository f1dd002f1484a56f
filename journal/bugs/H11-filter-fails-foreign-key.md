# H11: `ADD FOREIGN KEY` failed beside deletes of parents that nothing referred to

**Found by** the `scale` tester, a model.

**How it showed.** With ten million parents in use, and 10,000 others made and deleted each second, the statement got `YD003`.

**Cause.** A Bloom filter stood for the parents in use. One key in 12,000 matched falsely, and each match threw the whole scan away.

**Fix.** A parent that came and went since the last check is no conflict. A match is looked up in the child's key or index, if one starts with those columns and the transaction has not written it. And a key now sets bits in three words of the same memory, where it set them in one.

**What remains.** With no such index, a false match still costs a run. By calculation that is under one deleted parent in 10^8 up to 2^24 parents in use, and still one in 70 at 100 million. An index on the child removes it. One more pass for all matched keys would meet new matches while it ran.

**Test.** `a_deleted_parent_that_matches_the_filter_is_a_conflict_only_if_it_has_children` in `crates/write/tests/races/validate.rs`, `a_million_other_keys_all_miss_the_filter` in `crates/write/src/ddl/validate.rs`, and the regression `filter_fails_foreign_key`.

**Cost.** Two more hashes and words for each parent.
