# W24: once its transaction had moved, a cursor took quadratic time

**Found by** the `retries` tester, a model. The fix of W24 had caused it.

**How it showed.** 300,000 rows took the tester 18 s, against 0.8 s.

**Cause.** Each batch ran the whole transaction again, and the cursor from its first row.

**Fix.** A later run keeps a copy of itself from just before each unfinished query (`session/src/transaction/recheck.rs`). The query runs on that for four times the rows taken, and later batches are compared with the hashes that it left. Resuming the stream on the later run, as was proposed, would not cover the batches that it has already read ahead.

**Test.** The test in `crates/session/src/stream/digest.rs`, `a_writer_depends_on_the_rows_that_it_took_after_it_moved` in `crates/session/tests/session/snapshots.rs`, and the regression `cursor_turns_quadratic`, which alone measures time.

**Cost.** Such a cursor holds up to 8 MiB of hashes, and a second copy of its transaction's writes, which no limit counts. A long one still runs again for every million rows.
