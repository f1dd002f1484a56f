# A role that could only log in filled the log's disks

**Found by** the `known` tester, a model (known-14).

**How it showed.** `SELECT length($1)` grew the log by 300 MB in 4 s.

**Cause.** Every argument was recorded whole, and nothing bounded a role.

**Fix.** A record keeps 64 KiB of its statement and of its parameters, and a digest (`evidence/src/read_log/excerpt.rs`). A role's bytes beyond 1 KiB a record are paced at 4 MiB a second,
after 64 MiB (`read-log/src/pace.rs`). It is slowed and never refused, and a read over 32 MiB is no longer refused either.

**Test.** `a_long_record_is_cut_and_stays_possible` in `crates/session/tests/session/shown.rs`, the test in `pace.rs`, and the script `read_log/reader_fills_the_log`.

**Cost.** A read whose parameters were cut is `possible` for its tables, and one whose text was cut for all. Short records are not paced, since a limit low enough to matter would slow ordinary lookups.
So a role can still grow the log steadily, and an operator must watch the disks.

**Still open.** The script `read_log/small_reads_grow_the_log` shows it: 61 MB in 6 s. Pacing every byte of a role that has no privilege was considered, and not built. One grant escapes it, a monitoring role would be slowed,
and pacing delays only the answer, so a client that reconnects or cancels is not held. A real bound needs a quota for each role that all projections share, and that refuses before the record is made.
