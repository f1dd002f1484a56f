# R80: a lost lock is taken again, with no `40001`

**Found by** seed 1115199069456366, and by the `core` and `stress` testers, both models.

**How it showed.** A table's lock went with the leader, and a `TRUNCATE` moved the table to another space. The holder then committed.

**Cause.** Its next run wanted none of the locks that it held, so it gave up its place, and with it the fact that results had relied on them.

**Fix.** Locks that results have relied on stay. The new lock is claimed in the same place, which fails if that place has ended.
Refusing at once would be wrong for a holder that has lost nothing, such as one that locks a table which it has just made.

**Cost.** A lock on a row that is no longer found lasts until the transaction ends.

**Tests.** The scenario `lock-lost-to-truncate`, `transactions/lost_lock_taken_again` and `transactions/reload_hides_lost_lock`.
`transactions/truncate_passes_lock` and `transactions/row_lease_ends_table_lock` have other causes, and are open.
