# W190: a psqlODBC result ended early after a refused statement

**Found by** the `suspects` tester, a model.

**How it showed.** With `UseDeclareFetch=1` in autocommit, a loop that went on after an error saw 100 of 250 rows.

**Cause.** The driver ends its failed block, forgets the cursor, and takes the rows that it has for all. It never asks again, so no answer can stop it.

**Fix.** Its fetch does fail on a lost connection. So the connection ends if a failed block that the driver's cursor began is ended while such a cursor has rows left.

**A wrong guess.** The driver was thought to send `ROLLBACK`. Its log shows `COMMIT`.

**Cost.** Such a program must connect again. One whose result had all been fetched is not affected.

**What failed.** With autocommit off, the result still ended early after an error that the driver answers with a whole `ROLLBACK`, as the `poolfix2` tester, a model, showed.
The rule now holds for any failed block whose end would close such a cursor. So a `40001` beside a result with unfetched rows costs the connection.

**Tests.** In `statements`: `odbc_result_ends_early` and `odbc_result_ends_at_conflict`.
