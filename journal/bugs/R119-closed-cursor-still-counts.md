# R119: a session could be ended for a cursor that it had just closed

**Found by** the `checks` fixer, a model, from a test that failed once under load.

**How it showed.** `a_closed_cursor_holds_no_tail_of_the_snapshot_that_its_transaction_moved_to` found its session marked to be ended. No real cluster was seen to do it.

**Cause.** `CLOSE` only tells a query to stop. The query's pin counted against its role until its thread or task next ran, and a review in between could end the session.

**Fix.** A stream gives up its query's pin when it is dropped.

**Test.** `a_cursor_stops_counting_when_it_is_closed_though_its_query_has_yet_to_end` in `crates/session/tests/session/pins.rs`. It failed before the fix.

**Cost.** The old view is uncounted until the query has stopped.
