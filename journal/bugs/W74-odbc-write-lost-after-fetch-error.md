# W74: with psqlODBC's `UseDeclareFetch=1`, a write in autocommit was lost once a fetch had failed

**Found by** the `answers2` tester, a model. 0.3.0 and 0.4.0 have it too.

**How it showed.** A fetch got `42501` or `YD003`, and the driver kept its block. The next `INSERT` succeeded, and the driver ignored its own `COMMIT`'s `40001`.

**Cause.** The error closed the cursor, so the refusal of a write beside an open result found none.

**Fix.** A failed cursor of the driver's drops its rows, and stays until it is closed. The driver's `CLOSE` then succeeds too.

**Test.** The regression `odbc_write_lost_after_fetch_error`.

**Cost.** The program must close the failed result before it writes.
