# R80: a lost lock is taken again, with no `40001`

**Found by** seed 1115199069456366, and by the `core` and `stress` testers, both models.

**How it showed.** A table's lock went with the leader, and a `TRUNCATE` moved the table to another space. The holder then committed.

**Cause.** Its next run wanted none of the locks that it held, so it gave up its place, and with it the fact that results had relied on them.

**Fix.** Locks that results have relied on stay. The new lock is claimed in the same place, which fails if that place has ended.
Refusing at once would be wrong for a holder that has lost nothing, such as one that locks a table which it has just made.

**Cost.** A lock on a row that is no longer found lasts until the transaction ends.

**Tests.** The scenario `lock-lost-to-truncate`, `transactions/lost_lock_taken_again` and `transactions/reload_hides_lost_lock`.

## A row's lease ended a table's lock

**Found by** the `stress` tester, a model.

**Cause.** A transaction's locks end together, so its shortest lease decided.

**Fix.** A row's lock that falls due beside a table's lasts as long as that. Ending the row's alone would not help, since the holder would still get `40001`.

**Cost.** A writer of that row may wait up to 60 s, as the table's writers do, even if the row is in another table.

**Test.** `transactions/row_lease_ends_table_lock`.

## `TRUNCATE` passed a lock

**Found by** the `core` tester, a model.

**Cause.** Only a brief claim guarded the rows that a reload leaves behind. When that lapses, a plain place ends, and its proposal is refused. A place with any lock lived on, and so did one that held the schema.

**Fix.** Such a place locks those rows, with a table's lease. If it loses them, the place ends.

**Cost.** One more round trip for that commit. The table's lockers wait while it travels.

**Test.** `transactions/truncate_passes_lock`. The case of a held schema was only read from the code.
