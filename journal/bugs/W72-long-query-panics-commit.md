# W72: a long query that failed in a savepoint made its transaction panic later

**Found by** the `retries` tester, a model. The fix of W72 had caused it.

**How it showed.** The query got `YD003` while the log was away. After `ROLLBACK TO`, `COMMIT` got `XX000`.

**Cause.** The query's step was dropped, but its stream was forgotten only if it still had the run. Its digest then went to the next step in that place.

**Fix.** A stream is forgotten with its step.

**Test.** The regression `long_query_panics_commit`.

**Cost.** None.
