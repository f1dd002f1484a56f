# W70: one query by a later try opened a failed request's id to other statements

**Found by** the `retries3` tester, a model. The fix that lets a try go on from one that left off had caused it.

**How it showed.** Other statements committed under the id, in place of `22023`.

**Cause.** Once a try had gone past the record of one that left off, nothing held later tries to it.

**Fix.** Until the refusals are taken back, a commit must have sent that record's kept statements, in order, and met its error.

**Test.** The story `past` in `refusals.txt`, and the regression `lookup_opens_failed_id`.

**Cost.** The `22023` then comes at the commit, not at the statement. A try that adds statements among those is not refused, nor one that meets the error after other writes, once an answer such as a serial has differed.
