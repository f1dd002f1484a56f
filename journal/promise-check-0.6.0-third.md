# The third check on the way to 0.6.0

Every tester was a model. Their runs shared 32 cores with compilers, and so judge no time.

## Testers

The first three tried 3faf2b64. Each of the others had a change that it did not write, in a debug build.

| Tester | Part | Finds | Caused by a fix |
|---|---|--:|--:|
| `core3` | Every promise, and disks on a trimmed log | 8 | 0 |
| `clients3` | Failed values, drivers and access | 11 | 2 |
| `operator3` | Upgrades, backups and files | 2 | 0 |
| `sqlfix3` | Mending, poolers, views and dumps | 6 | 4 |
| `opsfix3` | Locks, handovers, archives and keys | 9 | 5 |
| `logfix3` | Pledges, votes and mending | 5 | 2 |
| `memfix3` | Reports, the catalog and lapsed policies | 6 | 5 |
| `cachefix3` | Caches' resumed reads, and cursors | None yet, after 24 minutes | |

No tester has tried the fixes of the last five's finds, or H59, H61, H62, H64, R95 and R116 to R118.

## Records under faults

| Run | Build | Seeds | Size | Result |
|---|---|---|---|---|
| `tests/outside`, 5 + 12 at 25,000 a second | 3faf2b64 | 329085933 | 120,379 requests, 1,395,147 entries | Every rule held |
| `tests/outside`, 5 + 12 at 25,000 a second, beside all of CI | ae1ad1e2 | 1590113255 | | **Failed** the rules on waits, availability and connections, and none on data |
| The same, on a nearly quiet machine | ae1ad1e2 | 1590113255 | 1,387,642 entries | Every rule held |
| Storms | 3faf2b64 | 930101, 930202, 930404, 930505 | 563,689 requests, 312 faults | Nothing lost or wrong |
| `tests/outside` | 3faf2b64 | 930303 | 267,871 requests, 16 faults | **Failed,** with nothing lost or wrong. The failures were not traced |
| The project's [storms](storms.md) | Between 3faf2b64 and 3ee66a22 | 1 to 5 | Eight runs | Three **failed** on faults of the checks, and passed once those were mended |
| Storms of disks | 25b99794 | 1 to 12 | 115,288 writes | Nothing lost or stale |
| Fresh seeds | With pledges | | 17,705 of 20,000 | [Eight **failed**](pledges.md), none on safety |
| Seeds with SQL on a trimmed log | | 3000000000000000 on | 500 | [Two **failed**](storms.md) |

CI then failed on c534a3b2. The open script `handover_beside_entries_of_2mb` got `40003`, where its pattern allowed only `YD003` and `57P01`.

Not run: `--all`, every control, planted bugs, and a campaign of fresh seeds with SQL.

## Cost so far

The main job at 25,000 a second for 20 s, three runs of each in turn, on a machine of its own. Every run met the limits, with no wrong answer.

| | 0.5.0 | e4ed84ec |
|---|---|---|
| Slowest 1% of writes, ms | 9.46, 7.83, 8.21 | 8.56, 7.15, 7.85 |
| Projections' CPU for a transaction, µs | 407, 391, 391 | 415, 403, 418 |

## Leads

Seen once, or only read.

- Seed 3212277410330688 fails: a writer that had run `COPY TO` got `40001` after that table's columns were renamed (R93).
- `old_reads::blocks_change_no_answer` hung once, and `identity_leaves_the_queue` broke once, both on a very busy machine.
- `oids_wrap` and `session_memory` pass the runner's 300 s on a debug build. `full_btrfs_ends_replica` needs `mkfs.btrfs`, which nothing installs.
- Beside 0.5.0, a peer counts as holding the log on five seconds of evidence (W226). `Holding` may count retired incarnations, and a rollback can leave a stale `ceiling`.
- JDBC's batches in autocommit misread generated keys beside an `ALTER`. PostgreSQL was not compared.
- Dumps made with `--inserts` turn a float's `-0` into `0`. A union of constants and `char(4)` keeps padding that PostgreSQL drops.
- `information_schema.columns` lists columns that are not granted.
- A full replica can keep segments that it could trim. Restarted caches can stay `recovering` while the archives are away.
- `import` refuses a dump made with `--use-set-session-authorization`.
