# W30: a large `TRUNCATE` passed another's lock

**Found by** the `txn` tester, a model.

**How it showed.** A table of 3,000 rows was emptied and written under another's `LOCK TABLE`, and the holder committed.

**Cause.** Such a `TRUNCATE` moves the table to a new space and writes no key in the old one, which is all that the leader tests.

**Fix.** The transaction notes the rows that it leaves behind. Just before each proposal it claims them for writing, as a refused writer
does, so it waits for holders of the table or of any row. Writing a key in the old space would have missed row locks, and put a false version in
the history. Taking a lock at the statement would have held off the table's writers for a whole reload.

**Test.** `a_large_truncate_waits_for_a_lock` in `crates/session/tests/session/lock_promises.rs`, and the regression `lock_promises`.

**Cost.** One more round trip for a large `TRUNCATE`.
