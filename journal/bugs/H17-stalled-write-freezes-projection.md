# While its disk held up writes, one wrong password froze a whole projection

**Found by** the `ledger` tester, a model.

**How it showed.** With `write` blocked in the data folder, a failed login or a `YD001` stopped every session, and `/health`, until the disk was back.

**Cause.** A record that had only to outlive the process was written by the thread that made it, which also serves the clients and the links.

**Fix.** Only the spool's own threads touch its files. A `batched` answer waits until its record is written or committed, as a `synced` one
waits for its sync. An error that says nothing of the data waits at most 110 ms. The writer is a second thread, so that it never waits behind a sync.

**Test.** `crates/session/tests/session/stalled_disk.rs`, and the tester's `stalled_write_freezes_projection.py`.

**Cost.** A `batched` read waits for another thread. On a stalled disk, a kill can lose the record of a failed login or of such an error.
