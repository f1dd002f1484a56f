# Standard pgbench

pgbench's own script at scale 10, a statement at a time, beside PostgreSQL 15 with a synchronous standby. The target is twice its rate.
Daybook's best was **4.1 and 2.9 times** PostgreSQL's best on separate machines, and 2.7 to 3.0 times on one. With 16 clients or fewer it is level or slower.

```sh
scripts/pgbench daybook "$POSTGRES_URL" "$DAYBOOK_URL" 8 2 16 64 256
```

The script has pgbench fill PostgreSQL, and loads a dump of that with `daybook import`, since a million accounts do not fit one entry.
It then runs the two in turn. After every run, each table's balances added up to the history's, and the history had one row for each
transaction. None failed, and fewer than one in 2,000 was retried.

Daybook has three log replicas, one projection and its defaults: TLS, serializable transactions and a synced [record of each read](../../docs/read-log.md).
PostgreSQL has no TLS, `READ COMMITTED`, `shared_buffers=4GB` and `max_wal_size=8GB`.

## Separate machines

Four AMD EPYC virtual machines of 4 cores, at commit `de0badc`. One runs the projection and the primary. Three run the log replicas,
with the standby beside the first and pgbench beside the third. The load took 9 s. Figures are transactions a second, in two runs of 8 s.

| Clients | PostgreSQL | Daybook |
|--:|--:|--:|
| 16 | 818, 818 | 890, 820 |
| 64 | 1,124, 1,339 | 2,641, 2,491 |
| 256 | 1,152, 1,129 | 4,729, 3,901 |

Every transaction updates one of ten branches. PostgreSQL holds that row until the standby answers, so more clients only queue.
Daybook's leader [adds to the row](../../docs/transactions.md#busy-rows) without a lock.

## One machine

Everything on one such machine, but of 8 cores, at commit `561f94b`, in three runs of 15 s. The load took 7 s. PostgreSQL ran with the other settings of `scripts/postgres-peer`.

| Clients | PostgreSQL | Daybook |
|--:|--:|--:|
| 8 | 4,109, 4,113, 4,878 | 2,625, 2,500, 2,817 |
| 16 | 6,327, 6,150, 6,432 | 4,604, 4,240, 4,892 |
| 64 | 4,933, 5,435, 5,810 | 8,638, 9,522, 8,839 |
| 256 | 3,977, 3,955, 4,032 | 16,558, 15,394, 16,656 |
| 512 | 3,027, 2,660, 3,043 | 19,150, 16,642, 18,716 |

Here best against best was 3.0, 2.7 and 2.9 times. With few clients Daybook has 60 to 75% of PostgreSQL's rate,
since each `SELECT` and `UPDATE` waits for its record to be synced.
