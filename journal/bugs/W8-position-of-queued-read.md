# W8: on a busy row, a query named a position at which its row had another value

**Found by** the `races` tester, a model.

**How it showed.** `current_setting('daybook.position')` beside a column was false in over 1,000 of 1,200 answers.

**Cause.** A speculative run reads rows that are newer than its snapshot, and the function gave the snapshot's position.

**Fix.** The host reaches the snapshot only through `HostView`, which notes the use. A speculative run that has used it is dropped.

**Test.** `on_a_busy_row_a_query_names_the_position_that_it_read` in `crates/session/tests/session/host_reads.rs`, and the regression `position_of_queued_read`.

**Cost.** Such a transaction commits once for each trip through the log, like one that reads `_position`.
