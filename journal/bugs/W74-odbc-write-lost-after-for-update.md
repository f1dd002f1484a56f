# W74: with psqlODBC's `UseDeclareFetch=1`, a write in autocommit to a locked row is still lost after a `FOR UPDATE`

**Found by** the `retries2` tester, a model. 0.3.0 and 0.4.0 have it too.

**How it shows.** With a result open, a session locks any row, and then updates one that another holds. The count is 1, and the driver ignores the error of its own `COMMIT`.

**Cause.** `await_holders` does not wait in a transaction that has locks, since its place cannot give a claim back.

**It is open.** No fix was tried. Keeping the claim would make others wait for written rows, and could end the transaction's own locks. A claim from a second place would wait for those locks.
`docs/clients.md` says how to avoid it.

**Test.** The regression `odbc_write_lost_after_for_update` shows it.
