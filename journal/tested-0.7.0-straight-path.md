# A test of the straight path

A tester, a model, wrote this. I tested a debug build of 9892564f on real processes, so the shadow was on. It never panicked. I found no loss, wrong answer, leak or outage, and three small differences between the two paths.

## The straight path
To force the general path, I put a Close message before each request.

- **Random requests, on two clusters, one for each path.** Seven seeds ran 21,003 steps, and 3,651 requests went straight. They mixed writes, labels, repeats, blocks, pipelines, roles, policies, grants and changes of schema. Every reply matched, apart from the values of positions and client marks, which I did not compare. In the last two seeds I also compared the tables' histories, without times and positions, and the sets of read records. They matched.
- **Limits and spoilt messages.** 2,074 requests got the same replies. They lay around 128 statements and 64 KiB, had long labels, or had cut, altered or repeated messages. Only 79 committed straight, and 1,170 were passed over by `habit`.
- **Events during the commit.** I ran 19 events against nine shapes of request on each path: a paused or killed log, a cancel, timeouts, locks, termination, shutdown, REVOKE, NOLOGIN, ALTER and DROP. I did not read the output of one, a paused log with `statement_timeout`. For eight, I also compared the records.
- **Load.** Twelve clients wrote through two projections and three log replicas, in three runs with changes of schema and grants, and cancels. Two runs also had 29 rounds of pausing, killing or stopping a node. One of those began as a 0.6.0 cluster and was upgraded in part. About 22,000 requests went straight, 5,500 were refused and 34 were in doubt. Each of the 29,999 confirmed writes was there once, at its reported position. No refused write was there, and every counter matched.
- **Drivers.** 2,400 pipelined transactions of pgbench, and 200 batches of psycopg, gave the right rows. A role's read rate held alike on both paths.

### What failed
0.6.0 has none of these.

1. A request that leaves the straight path halfway records its reads twice.
2. After a cancel while the log is down, a later `COMMIT` gets the tag `ROLLBACK`. The general path gives `40001`.
3. The record of a `40003` or such a cancel names the request's first write. The general path names the last.

The general path also reports every parameter again after such an error, and the straight path does not. That does no harm.

### A lead
After a doubt, the next request reuses the job numbers of the one that may have committed, and `gen_random_uuid()` is drawn from those. I saw no duplicate, because all 18 uses that I tried take the general path. That protection is an accident.

## The other fixes
- **Policy lookups.** I tried 38 changes during an open transaction, in 72 cases with five readers each. Nine were also tried with writes, locks and savepoints. Each gave the snapshot's rows or a documented error. Daybook refused a step of three of the changes, so those tested little. A query `AS OF` inside `BEGIN` looks up the present, as in 0.6.0. `transactions.md` says that it is no part of the transaction, but `row-security.md` could say so too.
- **Shown definitions.** I made 182 checks, domain checks, policies, views, generated columns and defaults in six zones, and saved their shown texts from another zone. Each behaved as its original did for a client in a third zone. `pg_dump -s` succeeded.
- **Two binary forms.** Eight orders of up to 7,500 other descriptions, with a changed type, name or path, all gave `57P01` and wrote nothing. Two controls went on working.

## Not tried
A release build, caching projections, JDBC, asyncpg, PgBouncer, a full disk, or its commits after 9892564f. I did not restore a dump into PostgreSQL, or try checks from before cluster version 8, expression indexes, receipts under a policy, or the ledger's overflow at 8,000 texts.

## Afterwards

The second fault and the lead were fixed afterwards. The others are R142.
