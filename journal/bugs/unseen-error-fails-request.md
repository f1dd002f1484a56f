# A request failed for good with an error that its client never got

**Found by** the simulator's SQL sessions, in 2 of their first 500 seeds.

**How it showed.** Under a request id, an `INSERT` in a savepoint met a duplicate key. The refusal's record was late, so the client got `YD003`, sent `ROLLBACK` and tried again.
The retry got `23505`, went on from it as its program says, and then got `22023`.

**Cause.** `ROLLBACK` straight after an error fails the request. The transaction still had the duplicate key as its last answer, since the session replaces an error only afterwards.

**Fix.** If a late record replaces an error once the try has reserved its id, the transaction ends with `40001` (`session/abort.rs`). The id stays reserved, so the next try closes it and is given another.

**Test.** `an_error_that_never_left_does_not_fail_its_request` in `crates/session/tests/session/cut_short.rs`.

**Wrong guess.** The first fix did so under any request id, and so gave `40001` to a plain reader (seed 1000000021000933; `a_late_record_of_a_readers_error_is_no_conflict`).

**Cost.** Such a client cannot return to its savepoint.
