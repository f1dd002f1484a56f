# H7: a stalled client held memory for ever

**Found by** the `stress` tester, a model (finding 8).

**How it showed.** Silent `COPY FROM`s and a client that did not read stayed active past every limit, and other roles got `54000`.

**Cause.** Neither wait on the socket had a deadline. A `COPY` looked at its timeout only when data came.

**Fix.** The wait for data ends at a cancel, at `statement_timeout`, or after `query_limit_seconds` of silence, and the connection stays. A
client that takes none of its output for that long loses its connection. So does one that stalls in a message over 256 KiB.
All count silence, not the whole time, so that a slow client
passes.

**Test.** `a_silent_copy_ends_at_its_timeout_or_the_servers_limit` and `a_client_that_reads_nothing_loses_its_connection` in
`crates/wire/tests/wire/stalls.rs`, and the regression `stalled_client_holds_for_ever`.

**Cost.** A `COPY` whose source pauses for 15 minutes now fails.
