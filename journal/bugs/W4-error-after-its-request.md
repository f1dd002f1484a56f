# W4: an error could follow the end of its own request

**Found by** a run of the fault tests, and then by reading. That run was not reproduced, so this cause is likely and not proven.

**How it showed.** After a cut, a client's `ROLLBACK` reached its Sync with no result and no error.

**Cause.** In a block, held results are confirmed just before they are sent, after `ReadyForQuery` has been written. If that wait failed, the abort tried again. If that succeeded, every result was
given, and the error came after them with a second `ReadyForQuery`. The client was then one answer behind, and had not been told that its block had failed.

**Fix.** Such an error always takes the place of a held result.

**Test.** `a_wait_that_fails_at_the_output_replaces_a_result_though_the_record_then_commits` in `crates/wire/tests/wire/read_log.rs`.

**Cost.** None.
