# A `strict` read held a thread, and left the queue for a busy row

**Found by** the design's author, a model, who tried `strict` as the default: the control of `identity_leaves_the_queue` failed 6,369 transactions of 8,662.

**Cause.** A strict statement waited for its record's commit before it ran, on a thread of its own. Only brief statements may queue.

**Fix.** The statement runs as a `synced` one does, and its record's batch is sent at once. Its result waits where it becomes final: at the
statement's end, or as a transaction releases what it held (`session/src/witness/unsent.rs`). A timeout there is an ordinary error of
that statement. Waiting only where output leaves was simpler, but by then later messages have taken effect, so it could only end the connection.
That wait remains as the last guard, and for the results of a commit. A strict record does not touch the disk unless another in its batch must.

The count of an `UPDATE` or `DELETE` that is recorded as a read now waits for its commit too. It was only synced, so a lost disk took it.

**Test.** `a_strict_read_that_cannot_be_recorded_fails_and_keeps_its_connection` in `crates/wire/tests/wire/read_log.rs`.

**Cost.** A write with `RETURNING` now commits without waiting for its record. If that is late, its client gets `40003` where it got `YD003`.
