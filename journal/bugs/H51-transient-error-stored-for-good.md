# H51: after one `YD003`, every retry of a request got `YD003`

**Found by** the `promises` tester, a model.

**How it showed.** A pipeline's first statement timed out. Its `SAVEPOINT` then got `25P02`, and its `ROLLBACK TO` `3B001`. The documented retry loop never ended.

**Cause.** That `3B001` was committed as the request's outcome, with the transient error in its record, which each repeat is given.

**Fix.** A statement of a transaction that has already failed binds no request. The first error decides.

**What is left.** An id that 0.5.0 failed in this way keeps its outcome. Nothing was written under it, so the work needs a new id.

**Cost.** None.

**Test.** `transactions/transient_error_stored_for_good`.
