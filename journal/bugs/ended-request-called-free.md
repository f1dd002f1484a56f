# A try was told that its id was free, though it had an outcome

**Found by** the simulator's SQL sessions, in seeds 1000000040001073, 1000000040003795 and 1000000040016571.

**How it showed.** A reader's error was committed as its request's outcome, but the verdict came after the wait limit, and the client got `YD003`.
And a try that met another's reservation got `40001` if that one committed before the id could be closed. The manual promises `40003` for both. The retry loop is the same for all three codes, so nothing was saved twice.

**Cause.** Entries that a try commits beside its own transaction gave `YD003` for every unknown fate. Closing an id told only whether it was closed.

**Fix.** An outcome in doubt gives `40003`, and so does one that the closing finds (`transaction/tries.rs`).

**Test.** `a_wait_that_runs_out_never_calls_a_failed_request_free` and `a_try_that_is_too_late_to_close_an_id_is_not_told_of_a_conflict` in `crates/session/tests/session/cut_short.rs`.
