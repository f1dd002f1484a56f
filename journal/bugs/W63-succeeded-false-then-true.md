# W63: `request_succeeded` said false of a request that then committed

**Found by** the `commits` tester, a model, in the fix of W4.

**How it showed.** It was false after a handled error, and true after the commit.

**Cause.** A refusal, which is not final, was under the record's key and counted as a failure.

**Fix.** Refusals have keys of their own (W61), so it is NULL until there is a record.

**Test.** `crates/session/tests/stories/refusals.txt`.

**Cost.** None.
