# S19: settling a read that depends on `current_user` clears its reader wrongly

**Found by** the `answers2` tester, a model. It is open. 0.3.0 and 0.4.0 have it too.

**How it shows.** A read through a view `WHERE pharmacist = current_user` is `possible`, and settles with no row, though the reader saw the record.

**Cause.** The statement runs again under the officer's role, and there is no `SET ROLE`.

**What was done.** The manual and the console say so. That does not fix it.

**Test.** The regression `settled_read_as_other_role`, which is expected to fail.

**Other ways.** Settling is an ordinary query under `daybook.as_of_position`, so refusing `current_user` there would refuse ordinary reads of the past. A fix needs a way to run a query as its recorded role.
