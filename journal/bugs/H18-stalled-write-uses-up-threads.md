# While its disk held up writes, plain reads used up a projection's threads

**Found by** the `ledger` tester, a model.

**How it showed.** The process grew to 529 threads, and then every read failed with `YD003`.

**Cause.** Each committed batch took a blocking thread to free its file, and each waited for the lock that the stalled write held. None was left to compress a batch.

**Fix.** A commit stores one number and wakes the spool's writer, which frees every file up to it. It also drops the batch's unwritten bytes, which would otherwise pile up.

**Test.** `crates/session/tests/session/stalled_disk.rs`, and the tester's `stalled_write_uses_up_threads.py`.

**Cost.** None.
