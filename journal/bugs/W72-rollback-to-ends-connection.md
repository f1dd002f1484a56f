# W72: after a slow log, `ROLLBACK TO` ended the connection

**Found by** the `retries` tester, a model. The fix of W72 had caused it.

**How it showed.** psqlODBC's own `ROLLBACK TO` got a fatal `YD003`, and its commit then succeeded with nothing saved.

**Cause.** `ROLLBACK TO` ran the transaction again, which recorded an earlier read anew. No statement waited for that record, so the output did, and the output can only fail by ending the connection.

**Fix.** No output waits for the commit of a record that a later run makes of a result that has left. That result's first record had committed before it left. This covers every cause of a later run.

**Test.** The regression `rollback_to_ends_connection`.

**Cost.** None.

**Not done.** A connection that ends because its projection's own disk is too slow for a record still gets `YD003`, not class 40 or 08.
