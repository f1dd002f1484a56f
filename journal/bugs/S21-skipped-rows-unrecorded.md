# S21: an `ON CONFLICT` that skipped only some of its rows was not recorded as a read

**Found by** an earlier round of testers, models, by reading.

**How it showed.** Its count told the client that a key was there, and no version or record showed that it had asked.

**Cause.** A write's count was taken to be explained by its versions, unless it was zero.

**Fix.** A write that finds a stored row and leaves it alone is a read. That includes `DO UPDATE` with a false condition.

**Test.** `an_insert_that_skips_only_some_rows_is_a_read` in `crates/session/tests/session/read_log.rs`.

**Cost.** Such a write has a record, with its parameters, and waits for it as a read does.
