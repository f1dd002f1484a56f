# H7: a slow reader's query outlasted its limit

**Found by** the `avail6` tester, a model. [Keeping slow readers' connections](H7-slow-reader-is-cut-off.md) caused it.

**How it showed.** With `query_limit_seconds = 2`, a `SELECT` whose client read 100 KB/s stayed `active` for 14 s.

**Cause.** A query's clock was looked at between batches, and a send could now wait for as long as the client took anything.

**Fix.** A send of streamed rows or of `COPY ... TO` also watches that clock, which includes `statement_timeout`. When it runs out the statement fails, with the error that its next batch would have been.
The unsent bytes may begin inside a message, so they move to a buffer that nothing truncates, and leave before the error. The count toward the stall limit carries over.

**Cost.** The client no longer gets the rest of the current batch before the error.

**What is left.** Rows that are already complete have no clock: a last batch, committed `RETURNING` rows, and what a portal kept from its last fetch. They are sent for as long as the client keeps reading.

**Tests.** `a_query_ends_on_time_while_its_output_waits_and_the_output_stays_whole`, and `limits/slow_reader_outlasts_query_limit`.
