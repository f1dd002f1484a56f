# The second check of 0.7.0's promises

A tester, a model that wrote none of the code, read the changes for views' errors (ec756178) and time zones (42cf937c, 96918945). It then used their builders' debug builds on real processes, beside 0.6.0.
Each of the first three finds has a script that was seen to fail, and to pass as a control.

## Found

| What | Kind | In 0.6.0 |
|---|---|---|
| Under `SET TIME ZONE 5.5`, a policy is shown with `AT TIME ZONE '<+05:30>-05:30'`, and that text can be saved before cluster version 8. A projection of 0.6.0 cannot read the name, so it hides every row and updates none, with no error. A check, a view, an index or a generated column with it gets `22023` there | A wrong answer, in mixed clusters | No |
| Two policies that read an instant from text, saved in two zones, leave no zone in which `pg_dump` works. Each refusal points to the other zone, and `UTC` and `Etc/UTC` count as two | A regression | No |
| A check with such a form is shown as NULL, even in its author's zone, and SQLAlchemy's reflection then stops with a `TypeError`. In `\d` and `pg_policies`, such a policy looks as if it had no condition | A regression | No |
| Two new checks for a cleanup pass on one from before the faults, and three scripts accept more refusals than they need | [Weaker tests](changed-tests-0.7.0.md) | No |

## Held

| Promise | What was tried |
|---|---|
| A view's errors tell nothing of hidden rows | About 110 views over a table with one bad row: casts, joins of each kind, subqueries, set operations, groups, windows, generators, and dates beyond the range of a timestamp. A restricted reader made a true and a false guess in four forms, some prepared, and for about 40 views in a policy of her own. The two differed only for a view that shows that row |
| They quote no value | The error of `SELECT *` from about 65 of those views |
| A failed view gives no wrong answer | About 40 queries with offsets, counts, windows and outer joins, on views that 0.6.0 stored, in a mixed cluster. Each that needed a row of the bad view failed. The projection of 0.6.0 still told the two guesses apart |
| Finding such views | The upgrade step's query listed the right ones. A view or a default that calls `daybook.is_read_whole` was refused before version 8 |
| A view works in its author's zone | 73 views, made in New York and read in Tokyo and UTC, with rows around both changes of the clock |
| Its shown text means the same | On a later build, whose change had not yet landed, those 73 were saved again from Tokyo. So were 17 that 0.6.0 stored, some of `daybook.changes()`, from New York in a mixed cluster |
| A check works in its author's zone, and its shown text means the same | About 60 expressions, written and saved again from Tokyo. One more check in each of 19 zones, with offsets, POSIX rules and names such as `CET` that are also abbreviations |
| Older checks keep their writer's zone | Checks of tables and domains from 0.6.0, from a mixed cluster and from version 8, on both projections, before and after renames |
| No later entry decides the start of `history()` | Five times under one `AS OF POSITION`, before and after later commits |

## Runs that failed, or said nothing

- The first build for time zones did not yet spell out a view's zone, so most views changed their meaning when their shown text was saved from Tokyo. That was known, and its fix had not landed.
- A shown view that starts with `WITH daybook_time_zone` takes its session's zone if it is saved on a projection of 0.6.0, which ignores that query. So in a mixed cluster it is safe to save only on a new one.
- `copy_fills_own_disk` was stopped by the tester's limit of 330 seconds, at a load average above 200. Both of its cleanups had come, and two of its three rounds had served. It was not run again.
- About 25 generated definitions were refused as unsupported, such as casts to a domain and `OVERLAPS`. They tested nothing.
- Views of `daybook.changes()` gave the restricted reader `42501`, so their errors were not reached.

## Not tried

It killed, paused and cut off no node, and ran no load. It did not try lookups that 0.5.0 stored, a dump's restore in PostgreSQL, receipts, reports or caches over such views, the limit of 20 million tries, or whether a statement's duration tells of hidden rows.
