# S80: a join with `USING` hid its reader

**Found by** the `clients3` tester, a model. 0.5.0 has it too.

**How it showed.** `sheet JOIN rx USING (id) WHERE id = N` showed record N + 1, since `sheet.id` was a float. `readers()` listed nobody.

**Cause.** A bare name was taken for the table's own column, though `USING` had given it another type.

**Fix.** Beside `USING` or `NATURAL`, only a qualified name narrows a read.

**Cost.** Such a query with a bare name is `possible` for every record of its table.

**Test.** `read_log/using_join_hides_reader`.
