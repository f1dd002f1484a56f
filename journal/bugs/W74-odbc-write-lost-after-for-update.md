# W74: with psqlODBC's `UseDeclareFetch=1`, a write in autocommit to a locked row was lost after a `FOR UPDATE`

**Found by** the `retries2` tester, a model. 0.3.0 and 0.4.0 have it too.

**How it shows.** With a result open, a session locks any row, and then updates one that another holds. The count is 1, and the driver ignores the error of its own `COMMIT`.

**Cause.** `await_holders` does not wait in a transaction that has locks, since its place cannot give a claim back.

**Fix.** Such a write is refused, as `W74-odbc-autocommit-write-lost.md` says. Keeping the claim would have made others wait for written rows, and could end the transaction's own locks.

**Test.** The regression `odbc_write_lost_after_for_update`.
