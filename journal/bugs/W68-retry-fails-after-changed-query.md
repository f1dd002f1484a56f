# W68: a true retry fails for good on the old snapshot, if a query differs today

**Found by** the `retries4` tester, a model.

**How it showed.** A try read a counter, handled an error and was cut. The counter moved. Each retry got `23503` for a parent that had been acknowledged.

**Cause.** `perform_on_footing` returns to the old snapshot when today's state changes an answer, and that snapshot's error is recorded. The fix of W68 caused it.

**Test.** The regression `retry_fails_after_changed_query`.

**Open.** The finder's mend: give `40001` and take the refusals back. That could free a failed request whose client only looks something up before its rollback.
