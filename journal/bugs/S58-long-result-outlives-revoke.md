# S58: a long result that is not streamed went on after `REVOKE`

**Found by** the `filefix` tester, a model.

**How it showed.** A client read one of 100,000 rows of a `RETURNING`, and all the others two seconds after `REVOKE` had returned. So did a query or a `COPY` under a request id, and `FETCH ALL`.

**Cause.** Such a result was checked once, and then encoded whole into the connection's output. Nothing checked it while a slow client took that.

**Fix.** The output keeps each result's permit beside its rows, and checks it every 64 KiB after the first 256. Rows that are taken one by one from a whole result are checked every 256 KiB.
The error is `40003` if the rows were the answer to a commit.

**Wrong guess.** I meant to send such results as streams. But a held result is placed among replies that are already written, and its `COMMIT` may have run.

**Cost.** If later statements have been answered already, no error of one statement would be true, so the connection ends. A projection that has lost the log cuts such a result too, as it does a stream.

**Tests.** `access/long_returning_outlives_revoke` and `access/long_result_is_cut_truthfully`.
