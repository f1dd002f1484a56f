# `RETURNING` showed a value that its recorded position lacked

**Found by** the `audit` tester, a model (audit-6).

**How it showed.** Beside another writer, 219 of 300 reads were recorded at a position before the value that they showed.

**Cause.** The record was made at the snapshot, and the values were then taken from the committed row.

**Fix.** If they differ from the snapshot's, the read is recorded again at the position before its entry.

**Test.** `a_value_that_is_returned_from_the_commit_is_recorded_where_it_existed` in `crates/session/tests/session/shown.rs`, and the script `read_log/returning_recorded_too_early`.

**Cost.** Such an answer waits for a second commit.
