# W88: a repeat saved its second write twice, if its first had committed early

**Found by** the `answers2` tester, a model. The fix in `W88-cursor-write-lost.md` caused it, and no release has it.

**How it showed.** Under an id: a write in a named portal, Flush, another write, Sync. Sent again, it gave no error, and the second row was there twice.

**Cause.** The early commit used up the id and the reason, so the second write had neither.

**Fix.** After an early commit that had either, a write is refused until Sync. The error is `40003`, as is every error there.

**Test.** `a_write_may_follow_a_cursors_unless_that_had_a_label` in `crates/wire/tests/wire/portals.rs`, and the regression `repeat_doubles_after_cursor`.

**Cost.** Such a request saves only its first write, and must be sent inside `BEGIN`. None of the drivers that were tried sends it.
