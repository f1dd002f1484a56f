# The first check on the way to 0.6.0

Every tester was a model. Most runs shared 32 cores with compilers, at loads of 40 to 300, and so judge no time.

## On 0.5.0

| Tester | Ran | Found |
|---|---|---|
| `promises` | Five storms (seeds 810937, 550211 twice, 661409, 772903), `tests/outside` (73019) and serial replays: about 970,000 requests under 443 faults. No write was lost, and no answer differed from the log. Storm 661409 and several runs of its own fuzzers were void, by its harness's mistakes. Two known timing rules failed | W193 to W195, H51, R90 |
| `connectors` | Drivers' recipes through 27 kills and pauses, 6,800 random pipelines, `COPY`, postgres_fdw and pg_dump 18 | W202, W203 |
| `operator` | 29 restores, S3 under faults, an upgrade under kills, and a cache on a full disk | W196, a bad sector (R82), R91, R92 |

## On the fixes

Each had the change, and did not write it. The bugs' own files have what they found.

| Tester | Part | Finds | Of those, caused by a fix |
|---|---|---|---|
| `sqlfix` | W169 to W174, W185, W189, W193 to W195 | 7 | 3 |
| `storefix` | W176, W177, W180, and a rolling upgrade from 0.5.0, which lost none of 51,972 writes | 7 | 2 |
| `filefix` | W181, W182, W186, S46, S47, R84. It used the console's API, and no browser | 8 | 2 |
| `namefix` | W183, W184, W188, S51, S53 to S55, R80. It tried little of S49 | 14 | 12 |
@MORE
## Leads

Seen once, or only read.

- Four clients had no answer 30 s after storm 550211 had ended. It did not repeat.
- Inside `BEGIN`, the feed, `diff()` and `history()` give `YD001` for a committed position after the snapshot.
- `now()` in a write, and in a policy, is the projection's own clock. `had_role` compares that clock with the log's.
- `check_held` judges an uncommitted role by its id in today's catalog, where that may be another role.
- A lifted literal that is too long passes in an unused `DO UPDATE`. `bpchar::bytea` loses its padding.
- After `CHAR(3)` becomes `TEXT`, a query of the past with an undescribed binary argument gets `0A000`. 0.5.0 answered rightly.
- Finished work in parts answers under any `search_path`. After a transaction swaps two names, its feed and receipts read the old table. An insert from the past casts to the enum of that day. `table_id` in a view follows the reader's path.
- `CREATE USER c, secret` and `CREATE GROUP c secret` are recorded whole.
- A holder of `FOR UPDATE` commits with no `40001` after its table is made again with equal rows. A repeat gets rows that an update has taken out of a view, past the horizon.
- A second `--clean` dump with the same first `DROP` replaces the loaded table with no `--again`. Last rows such as `Total for March` load as data. A dump that renames a table and reuses its name stops.
- Through a busy pooler, `pg_dump --quote-all-identifiers` failed in 13 of 60 runs. A parallel dump's jobs are known only by the default `application_name`.
- `rotate-key` returns before the uploaders have the key. After `archive stop`, a place inside the stopped archive is accepted.
- A missing manifest beside a stale `import` or `repair` file is not set aside. Just after the version rises, 0.4.0 still opens the folders.
- Not tried: PgBouncer 1.21 or later, Object Lock, large entries under faults, and SQL on mixed releases.
