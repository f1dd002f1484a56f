# W87: a request that was told `57014` had been recorded as failed

**Found by** the `promises3` tester, a model.

**How it showed.** Under slow syncs, a client canceled a transfer that broke a check. Its retry got `23514` for good, though class `57` leaves an id free.

**Cause.** Once the error had committed, the results before it waited for their records in the read log. A cancel or the wait limit ended that wait, and took the error's place.

**Fix.** No cancel ends that wait once an error has committed. If that was the outcome, a timeout there, or in the wait for the error's own record, gives `40003`.

**Test.** `no_answer_says_that_the_id_of_a_failed_request_is_free` in `crates/wire/tests/wire/read_log.rs`, and the regression `canceled_request_keeps_error`.

**Cost.** Such a cancel may take up to the wait limit. An error in a savepoint is no outcome, so a timeout after it is still `YD003`, and a retry gets that error.
