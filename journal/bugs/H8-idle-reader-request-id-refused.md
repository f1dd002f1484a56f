# H8: an idle reader that the horizon had passed was refused once it named a request

**Found by** the `memory1` tester, a model. An earlier fix of H8 caused it, and no release has it.

**How it showed.** After `SET LOCAL daybook.request_id`, a query of the past and `LOCK ... IN ACCESS SHARE MODE` got `YD002`, and `SAVEPOINT` could get `40001`.

**Cause.** Each looks for the request's record, in a snapshot that the idle transaction had let go of. A savepoint first moved to a new snapshot, which fails if a row that was read has changed.

**Fix.** Such a run looks the request up in today's state, and a savepoint stays where it is.

**Tests.** `a_reader_that_the_horizon_has_passed_holds_nothing_and_is_answered_as_before` in `crates/session/tests/session/pins.rs`, and the script `idle_reader_request_id_refused`. The test has twelve more cases.

**Cost.** None is known.
