# H47: an error waited without limit, and other waits passed theirs

**Found by** the `stress` tester and the design review, both models.

**How it showed.** With the log stopped and 128 MiB of refusals queued, a read with a limit of 1 s had no answer after 10 s. A cancel did nothing.

**Cause.** The timer, the cancel and the deduction were three functions, and each caller chose among them.

| Place | Lacked | Now |
|---|---|---|
| An error's wait for room in the read log | All three | It ends the session with `YD003`, `57014` or `40003` |
| A large message's wait for memory | The deduction | It draws on its statement's limit |
| Reading a row back from its commit | The deduction | It has it |
| The waits of `advance_horizon` and the like | The cancel | They have it |
| Every wait at the projection's desk | A timer apart from the driver, which can stall on the store | A task of its own ends them when the driver is late |

**Fix.** `WaitBudget::wait` does all three, and the functions that did only one are gone. A caller must say what a cancel does.

**Why the session ends.** An error may quote a row, so it cannot leave without its record. Records beyond the reserve would let retries fill the memory. Logins are refused by then, so ending sessions bounds the queue.

**Not taken.** A timer in each wait on the projection. Dropping a proposal's wait would turn each "not written" into "unknown".

**What failed.** A cancel was also let end an error's wait for its record. A request's stored error then became `40003`, as `transactions/canceled_request_keeps_error` showed. That wait again ends only at the limit. The cancel of `advance_horizon` first polled by a timer, on a thread that may have none. `an_entry_that_was_dated_in_the_future_expires_nothing` panicked on that, so it now blocks in short steps.

**An early `40003`.** The storms of `tests/faults` showed it, and were excused for it. A projection that sheds ends its clients' waits to catch up, and each gets `57P01`. That would hide a request's outcome, so a repeat got `40003`, long before its limit.
A session now notes that it has committed, or has found or recorded its id's outcome, and its waits then begin again until the limit. The excuse is gone. Such a client stays up to one wait limit longer on a sick projection.
Not shedding any request with an id would be simpler, but would keep every careful client there.

**An ending with no record.** The error that finds no room now gets a record without its statement, beyond the reserve. So does any other error that ends a session. Each session has one, and logins are refused by then, so the queue stays bounded.

**What is left.** After its limit, an error's record may take 0.1 s more to be written. Without that wait, a kill could lose it.
A receipt's wait for the log is still ended early, if an earlier statement of the same message has committed. So was the barrier of `daybook.reads`, until the `logfix4` tester, a model, showed it. A login that is refused for lack of room has no record.

**Tests.** `an_error_that_finds_no_room_ends_its_session_at_the_limit_or_a_cancel`, `shedding_ends_no_wait_of_a_request_that_has_an_outcome` and `limits/error_waits_without_limit`.
