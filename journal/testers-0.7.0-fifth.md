# What a tester tried on the last changes before 0.7.0

The tester is a model that wrote none of the code. It found no loss, wrong answer, leak or hang.
It ran real processes on a crowded machine, and built nothing. So it could try only the changes for which a build existed, and **it only read the others.**
[Its review of changed checks](changed-tests-0.7.0.md#the-last-changes-as-they-landed) has a page of its own.

## What was run

**System tables by key** (`a34bf452`). The schema had renamed and truncated tables, renamed indexes and sequences, one name in several schemas, domains and column grants.

- 825 lookups by key gave exactly the rows of the whole listing. They were made by an administrator, by a clerk who sees only some tables, and inside a transaction that changes the schema.
- 259 listings and odd queries gave the same rows or errors as the build before the change. They had bounds of other types, NULL, names that are too long, and four kinds of join.
- With 300 tables, 18 of 20 queries of the kind that tools send gave the same rows in the same order as before, and none took over 10 ms more CPU time.
  The other two have a subquery of `pg_attrdef` for each column. They used to pass a timeout of 15 s, and now take 50 and 250 ms. Both builds were debug builds.

**Windows of history, merges and cleanups.** Four clients updated uneven keys on three log replicas and three projections. A node was killed or paused about every seven seconds, and the horizon kept moving.
Three more clients asked for random windows by `history()`, with and without a start or `AS OF`, and by the change feed. Each answer was compared with the writers' own record.

| Build | Runs | Kills and pauses | Acknowledged writes | Lost | Windows | Wrong |
|---|---|---|---|---|---|---|
| With `c7ea9cb3` and `177b2bf6` | 2 | 18 | 15,660 | 0 | 3,914 | 0 |
| With `b7562750` and `a34bf452` | 2 | 18 | 12,845 | 0 | 3,380 | 0 |
| With the change of `42abbdb3` | 1 | 4 | 5,314 | 0 | 1,786 | 0 |

No sample of `status` showed a dispute. The last run of each build also read the metrics, and every store had merged and cleaned up.
The load was about 100 transactions a second. That is no burst, so these runs do not test the comparison's new budget under one. The cache's size was not measured.

## What was only read

| Commits | What the tester looked for |
|---|---|
| `5536ba42`, `ac2a967f` | A wake that is lost, a send that waits, and an answer that leaves before its record |
| `252a5991`, `3c136fce`, `1bb1e380` | An error that is forgotten though its client saw it, a transaction that runs again for ever, and a reader that loses its snapshot |
| `e485b4f0`, `145421d7` | A long entry that is never asked for again |
| `e1b537d3`, `aa4c4c02`, `5f2557b0` | A constant that a monitor still sees, and a revocation list that is still skipped |
| `c8231156`, `71f4e176` | Any effect beyond which thread serves a client |

It found no fault in them, but two things deserve a change.

1. `History::with_start` is right only because it copies `is_sparse` from a history of the whole window, where that is false. If it were true, rows at the start would be skipped. It should be set there by name.
2. `docs/row-security.md` says that any count of rows is checked again after a second. The simulator's `has_lapsed` says that a count which comes with its commit is not. The tester did not try which is right.
