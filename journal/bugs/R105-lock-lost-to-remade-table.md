# R105: a holder of `FOR UPDATE` commits after its table was made again

**Found by** the `core2` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** Another client drops the table, makes it again with an equal row, and writes that. The holder gets no `40001`. The outcome is serializable.

**Cause,** by reading. `DROP TABLE` neither waits for the lock nor ends it, and the next run locks the new row too.

**Test.** `transactions/lock_lost_to_remade_table`, which is expected to fail.
