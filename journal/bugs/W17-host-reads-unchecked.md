# W17: reads of the feed or of a sequence were not checked at the commit

**Found by** the `txn` and `races` testers, models.

**How it showed.** A follower's `INSERT ... SELECT FROM daybook.changes(p)` copied 577 of 1,144 changes. A `setval` from a stale last value had ids given twice.

**Cause.** System tables and host functions read the raw snapshot.

**Fix.** They note what they read in `HostReads` (`host/reads.rs`), which joins the transaction's reads when it is proposed. The feed notes the tables that it
follows, unless its span has ended. Two reads are narrowed, since a transaction would otherwise always conflict with itself:
- `daybook.reads` counts only for records from before the transaction began. Its own read adds one.
- A counter does not count if the transaction draws from it, as its own reservation is another entry. It does if the transaction may have set it.

**Test.** `the_feed_and_a_sequence_are_reads_of_their_transaction` in `crates/session/tests/session/host_reads.rs`. Regressions: `changes_not_a_read`, `sequence_read_unchecked`.

**Cost.** A writer that follows a busy table's feed conflicts as a scan of it would. `WHERE position <= p` avoids that.
