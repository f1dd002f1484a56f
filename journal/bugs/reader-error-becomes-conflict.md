# A reader's error came as `40001`

**Found by** seed 1000000009003461. Its held cursor played no part.

**How it showed.** A transaction with a request id read a table, another changed that, and the first one's next query failed. It got `40001` in place of its error, though it had only read.

**Cause.** The error is the request's outcome, so it is committed. That commit depended on all that the transaction had read.

**Fix.** A reader's failure is recorded with its snapshot's position, and depends only on the id, as after `ROLLBACK` (`session/src/transaction/tries.rs`).

**Tests.** `a_reader_gets_its_own_error_though_what_it_read_has_changed` in `crates/session/tests/session/cut_short.rs`, and the script `reader_error_becomes_conflict`.

**What is left.** If another try ends the request first, with other results, `40001` is the only true answer. The manual now says so.
