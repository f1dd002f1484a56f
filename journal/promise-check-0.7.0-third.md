# The third check of 0.7.0's promises

A tester, a model that wrote none of the code, read the changes to `readers()`, the rate of reads, binary forms, PgBouncer's scripts and the waiting of batches.
It used debug builds on real processes, beside 0.6.0. The load average was above 200, so nothing here judges speed. It did not run any fix that followed.

## Found

| What | Kind | In 0.6.0 |
|---|---|---|
| asyncpg holds an insert, its column is widened to `numeric`, and it prepares the text again. If either description came under `daybook.as_of_position`, the older statement saves 5 as 0.00000, direct or pooled. A count goes wrong in the same way. Such descriptions are left out of the ledger, and the comparison of values that caught this was deleted | Wrong data | No |
| A direct client's ledger starts again at 128 KiB. After 1,600 other texts, a description under another path or its own undone DDL is forgotten, and 5 is saved as another value | Wrong data | Yes |
| A feed of `incoming` shows a row. That table is renamed and later replaced by a copy, and another takes its first name. The reader leaves `readers()` when the horizon passes that, since any retained table of the name clears it | A wrong answer | No |
| Renaming or dropping a column ends the connections of asyncpg with no cache. The `ALTER` gives no notice, and the drafted upgrade step named only types | A missing upgrade step | No |
| A connection that outlives the rise to version 8 is not told its path until that changes. So PgBouncer 1.26 should be restarted then | A missing upgrade step | It reports none |
| One statement with 200 calls of `daybook.receipt` recorded 126 reads in a second, at a rate of 20. Its answer waits, so the average holds | The manual overstates | It has no rate |

Some [changed tests](changed-tests-0.7.0.md) are looser.

## What held

| Trial | Result |
|---|---|
| 80 ways to read a row, of which 57 showed it: views, feeds, receipts, errors, cursors, cascades, and a transaction's own DDL. `readers()` was asked six times, across renames, drops, a swap and three horizons | All were listed, but for four feeds in the case above |
| One projection of each release, with records that the new one made | The same rows of `daybook.reads` on both, and the same answers after the rise. `readers()` differed only by a listed correction. A rate was refused until the rise |
| A capped role's scripts and pipelines, and its tries to lift the cap | Slowed, and refused |
| 21 odd paths given by `set_config`, each sent back in a pooler's script as it was reported | One was refused as a path, and 20 came back with their meaning. Reports followed savepoints, errors and resets |
| Waiting batches, with a projection's folder lost: alone, with a replica's, after two replicas' disks in turn, and with every node killed | No record was missing or doubled. A clean stop committed them all |
| Two runs of 70 s with three readers, on three replicas and three projections, under 26 such faults, pauses and old copies of disks. The first used an earlier build | All 6,614 answered reads were recorded once. Each of 39 queries during the faults saw every read before it |
| Every witness's files lost, with the projection killed after 7 s of reads | 13 and 12 of 14 records were lost, and a gap covered each. With one witness left, none was lost |

## Failed runs

The first trial of odd paths was refused from its seventh path on. psycopg had begun to prepare the statement, and the replayed script makes the connection change hands. With preparing off, it ran.

## Not tried

A real PgBouncer 1.26, JDBC, a pool across several projections, the gap of a restore, cut links, power cuts, and the folders of releases before 0.6.0.
