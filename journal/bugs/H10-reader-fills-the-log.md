# A role that could only log in filled the log's disks

**Found by** the `known` tester, a model (known-14).

**How it showed.** `SELECT length($1)` grew the log by 300 MB in 4 s.

**Cause.** Every argument was recorded whole, and nothing bounded a role.

**Fix.** A record keeps 64 KiB of its statement and of its parameters, and a digest (`evidence/src/read_log/excerpt.rs`). A role's bytes beyond 1 KiB a record are paced at 4 MiB a second,
after 64 MiB (`read-log/src/pace.rs`). It is slowed and never refused, and a read over 32 MiB is no longer refused either.

**Test.** `a_long_record_is_cut_and_stays_possible` in `crates/session/tests/session/shown.rs`, the test in `pace.rs`, and the script `read_log/reader_fills_the_log`.

**Cost.** A read whose parameters were cut is `possible` for its tables, and one whose text was cut for all. Short records are not paced, since a limit low enough to matter would slow ordinary lookups.
So a role can still grow the log steadily, and an operator must watch the disks.

**Small reads,** in 0.5.0. These still added 61 MB in 6 s. Every byte of a role with no privileges now counts, and its queries are refused past a small allowance, since a client that reconnects or cancels
is not held by a delay. The script is `read_log/small_reads_grow_the_log`.

**Writes.** That fix took for granted that such a role only reads. But it may change its password, and any error under a request id is stored: 30 requests added 10 MB in a second.
Its entries now count against the same allowance. One that does not fit is refused, or it could hold the role back for an hour. `CREATE` counts as a privilege, so that a role's first table may be large.
The script is `read_log/ungranted_writes_grow_the_log`.

**What is left.** One grant escapes the bound, and each projection counts for itself.
