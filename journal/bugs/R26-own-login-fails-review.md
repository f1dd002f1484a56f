# A transaction that read `daybook.reads` and wrote conflicted with its own records

**Found by** the `strict` tester, a model. The new default of 0.4.0 made it certain.

**How it showed.** A new connection counted the reads and saved a note. It got `40001` each time, with nobody else connected.

**Cause.** It depended on every batch that began before it did. Its own read's record joined the batch that its login had opened.

**Fix.** It depends only on batches that cannot hold a later record, which are those that began over 10 s before it. Hiding later records from the transaction was weighed, but would have
left answered reads out of a list whenever a clock was ahead.

**Test.** `a_review_of_the_read_log_does_not_conflict_with_its_own_records` in `crates/session/tests/session/shown.rs`, and the script `read_log/own_login_fails_review`.

**Cost.** A record from those 10 s may commit between such a transaction's snapshot and its entry. One that runs again for another conflict still sees its own read, and may get `40001`.
