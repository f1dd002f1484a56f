# R24: a repeated psqlODBC array with `UseServerSidePrepare=0` was saved twice

**Found by** the `retries3` tester, a model. 0.3.0 has it too.

**How it showed.** 250 rows and their repeat left 400.

**Cause.** The driver sends scripts of 100 statements, and no script was taken for a part of a batch.

**Fix.** A script of 100 or more statements is.

**Test.** `commands_and_earlier_transactions_count_toward_the_length_of_a_batch`, and the regression `odbc_array_twice`.

**Cost.** After the repeat of such a script, writes with no id get `55000` until the id is set or reset. `R24-odbc-rows-twice.md` is about lone statements, and a smaller `BatchSize`.
