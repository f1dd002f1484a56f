# S58: a long result that is not streamed goes on after `REVOKE`

**Found by** the `filefix` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** A client read one of 100,000 rows of a `RETURNING`, and all the others two seconds after `REVOKE` had returned. A query under a request id does the same.

**Cause,** by reading. Such a result is checked once, and then encoded whole into the connection's output. Nothing checks it while a slow client takes that.

**Test.** `access/long_returning_outlives_revoke`, which is expected to fail.
