# R105: a holder of `FOR UPDATE` commits after its table was made again

**Found by** the `core2` tester, a model.

**How it shows.** Another client drops the table, makes it again with an equal row, and writes that. The holder gets no `40001`. The outcome is serializable.

**Cause,** by reading. `DROP TABLE` neither waits for the lock nor ends it, and the next run locks the new row too.

**Fix.** A statement that has locked anything is bound to its tables' ids, as a write is. A later run that finds another table gets `40001`. `LOCK TABLE` had the same fault.

**Tests.** `transactions/lock_lost_to_remade_table`, and `a_lock_does_not_pass_to_a_table_that_takes_its_tables_name`.
