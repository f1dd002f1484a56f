# R24: after a psqlODBC repeat, inserts into other tables got `55000`

**Found by** the `retries6` tester, a model. The fix for [rows that were saved twice](R24-odbc-rows-twice.md) had caused it.

**How it showed.** A repeated `INSERT INTO public.sales` stopped each insert into `public.notes`.

**Cause.** Writes were compared by three tokens, which end at the schema's name.

**Fix.** The comparison goes on to the end of a dotted name.

**Test.** The regression `odbc_repeat_refuses_other_table`.

**What is left.** Writes to the same table are still refused, even if the connection prepares on the server and so sends no such batch.
