# W68: a true retry failed for good on an error of the old snapshot

**Found by** the `retries3` tester, a model. The fix of W68 had caused it.

**How it showed.** An insert got `23503` for a parent that had been acknowledged before the retry began.

**Cause.** A try that reads an earlier one's snapshot met a new error there, and that was recorded.

**Fix.** It first tries today's state with the standing errors borrowed. If its answers so far hold and the statement succeeds, it goes on there, and its commit gets `40001` and frees the request.

**Test.** The regression `retry_fails_on_old_snapshot`. The fourth invariant of `tries.rs` now allows this one departure from a single state.

**Cost.** Such a try's answers are of two states, though it cannot commit on them.

**What is left.** If a query that it has been answered gives other rows today, it still gets the old snapshot's error. A `40001` that freed the request there could come to a failed request's handler, and let it be saved.
