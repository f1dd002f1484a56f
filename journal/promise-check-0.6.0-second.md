# The second check on the way to 0.6.0

Every tester was a model. The runs shared 32 cores with compilers, at loads of up to 500, and so judge no time.

## Testers

The first three tried 986f03c0. Each of the others had a change that it did not write. The bugs' own files have the finds.

| Tester | Part | Finds | Caused by a fix |
|---|---|--:|--:|
| `core2` | Every promise, commits and queries | 10 | 3, two in part |
| `clients2` | Access and the audit trail, through drivers and the console | 7 | 1 |
| `operator2` | Archives, backups and mixed releases | 12 | 6, one in part |
| `opsfix2` | `backup`, W197, W206, keys, version 7 and `import` | 11 | 5 |
| `labelfix2` | S48, W205, W207, W209 to W211 and R80 | 13 | 8 |
| `accessfix2` | S51 and S58 | 8 | 5 |
| `trailfix2` | S49, S50, S54, S56 and S57 | 13 | 4 |
| `poolfix2` | W187, W190, W191 and R96, with a real PgBouncer 1.26 | 22 | 14 |
| `diskfix2` | H42, W206, W213, S68 and R91. Not R82, H43, R92, R106, W214, W216 or W217 | 6 | 4 |
| `againfix2` | The second fixes of W187 and S51. Its build lacked those of the audit trail | 12 | 11 |
| `planfix3` | W188, S55, W218 and W219 | 6 | 5, and one made worse |

`planfix2` ran nothing. No tester has tried the fixes of the last three's finds, or the second fixes of S48, S50, S54, S56, S67, W182, W209 and W212.

## Records under faults

| Run | Build | Seeds | Size | Result |
|---|---|---|---|---|
| Storms | 986f03c0 | 910231, 910377, 910555 | 559,000 requests, 421 faults | Nothing lost or wrong. One R98 |
| `tests/outside`, 5 + 12 | 986f03c0 | 77412, 66019 | 25 faults | **Failed** on times, shedding, R95, S50 and S59, and eight index builds that did not end. No rule on saved writes or returned rows broke |
| Storms | 810b082c | 913701 to 913706 | About 685,000 requests, 484 faults | No promise broke. The first four flagged S48's `25P01`, so the last two had a load and a rule that allow for it |
| Fresh seeds | 9ab1ab8b | | 1,000 with SQL, and 500 without | All passed |
| All scripts, on a release build | 261ee19c | | Stopped after about 1,230 of 1,245 | Seven were not as expected: see below |
| Controls, but for fixed timed scripts | 9ab1ab8b | | About 876 | That of `new_function_stops_old_writers` broke, since W205's fix refuses its definition |

`innocent_records_cut` showed a regression, which is fixed. `console_tables_freeze_projection` passed though H46 is open. `disk_barely_fits_copy` showed R81.
`oids_wrap`, `used_spaces_stall_projections` and `session_memory` passed the runner's 300 s. `repair_sweeps_live_tables` broke in its set-up, as it does on 986f03c0. Those four are not traced.

## Leads

Seen once, or only read.

- A replica may give up damaged entries on the word of a quorum that has a confirmed peer which lags. Only the leader may then hold them.
- A write error while a floor's file is padded replaces it with one that has only the padding.
- `had_role` compares a projection's clock with the log's, so a fast one that loses its disk may report no gap.
- Seed 1011447643822614, on a tree that was never merged, gave `40001` with no cause that the check knows, after a `diff()` inside `BEGIN`.
- Any `0A000` for a stale statement lets asyncpg's `executemany` of an iterator report success with no rows. The manual says to pass a list.
- A log disk of 100 MiB that filled during an archive's outage did not trim afterwards. An uploader whose applying lags may keep the turn.
- `verify` failed after a successful `backup` in four of 2,387 rounds of damage. Three were restored whole, and the fourth's output was lost.
- Three reads had two records after `EIO` and a kill. The one that was examined was never answered.
- After `rotate-key`, an auditor's old keys still read a new `backup`. Drafts of a killed projection are never deleted.
- Repeats still give `EXPLAIN ANALYZE` of a view after its table is revoked. The console's `28000` after `NOLOGIN` leaves no record.
- `scripts/seven-years.sh` puts `admin.url` in psql's arguments.
