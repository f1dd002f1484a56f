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
| `cachefix` | W196, H43, H48, R82. For W175, W178 and W179 it only ran their scripts | 6 | 3 |
| `lastfix` | W200 to W203, and the second fixes of `import`, for about 15 minutes | 5 | 1 |

No tester has tried W204, the second fixes of `EXECUTE` and of filtered aggregates, H52, H53, W206 or R97.

## Records under faults, after the fixes

| Run | Seeds | Size | Result |
|---|---|---|---|
| Storms | 90411 to 90414 | 531,716 requests, 376 faults | No lost write or wrong row. 90413 had R98, and 15 refusals after healing, of which the three that were read are a cache's documented `YD003` |
| Serial replays | 90421 to 90423 | | No difference |
| `tests/outside` at 25,000 a second with the three failures, at a load of 87 | 535331281 | 105,800 requests, 867,275 entries | **Failed.** No lost write or wrong answer. Four timing rules broke, a spared projection shed 64 requests (H44), nine refusals were recorded with another code or not as given (S59), and a login's record went with an emptied disk, under a gap |
| The same on a quiet machine, with the code of d0703159 | 214887698 | 118,544 requests, 1,379,700 entries | Every rule held, the times too. The log took about 25,800 entries a second through each failure |

The timed scripts of fixed bugs, the controls as a whole, and the planted bugs were not run. Fresh seeds ran before the last fixes: 2,000 with SQL, 600 with witnesses and 300 with caches, of which one missed the bound on catching up.

## What the fixes of 9 January 2027 cost

`7dd75af3` (before) and `4a624809` (after) took three turns each, alternately, with no run discarded. Five log replicas, twelve projections and the load
shared one AMD EPYC virtual machine of 32 cores, with 126 GiB and ext4. Both were plain builds (`cargo build --release --locked`), and each drove its own load.
Each turn was a new cluster of a million prescriptions, restarted between the two rates:

```sh
w=$(mktemp -d)
scripts/benchmark --tool target/release/daybook --work "$w" --rates 25000 --seconds 20 cost
scripts/benchmark --tool target/release/daybook --work "$w" --rates 300000 --seconds 8 cost
```

Waits are in ms: the median, the slowest 1% and the longest. CPU is in µs a transaction: projections + leader + followers.

| Offered | Turn | Commit | Acknowledged a second | Writes | Lookups | Longest lag | Nodes' CPU | Load's CPU | Peak MiB: log, projection | Steal |
|--:|--:|---|--:|---|---|--:|---|--:|---|--:|
| 25,000 | 1 | Before | 25,029 | 4.31 / 11.3 / 32.4 | 2.68 / 6.78 / 20.7 | 21 | 410.8 + 57.9 + 135.4 = 604.1 | 88.1 | 538, 664 | 1.98% |
| | 1 | After | 25,034 | 3.98 / 10.0 / 37.5 | 2.57 / 5.98 / 32.7 | 25 | 424.0 + 59.5 + 141.1 = 624.6 | 88.2 | 483, 689 | 1.17% |
| | 2 | Before | 25,034 | 3.47 / 8.03 / 30.7 | 2.27 / 5.23 / 27.2 | 16 | 398.3 + 60.8 + 141.8 = 600.9 | 85.0 | 472, 668 | 0.29% |
| | 2 | After | 25,035 | 3.46 / 7.93 / 33.0 | 2.27 / 5.07 / 26.3 | 18 | 410.6 + 61.5 + 140.8 = 612.9 | 84.4 | 468, 683 | 0.19% |
| | 3 | Before | 25,033 | 3.67 / 9.04 / 49.9 | 2.40 / 5.78 / 34.1 | 29 | 409.2 + 60.4 + 142.0 = 611.6 | 86.2 | 469, 645 | 0.53% |
| | 3 | After | 25,034 | 3.64 / 9.33 / 31.7 | 2.36 / 5.18 / 27.3 | 14 | 415.4 + 61.1 + 142.6 = 619.1 | 86.8 | 443, 657 | 0.45% |
| 300,000 | 1 | Before | 117,715 | 4,861 / 7,161 / 7,259 | 8.16 / 27.0 / 51.4 | 52 | 149.4 + 10.5 + 26.9 = 186.8 | 24.0 | 410, 601 | 2.78% |
| | 1 | After | 112,792 | 4,969 / 7,305 / 7,426 | 8.42 / 29.2 / 74.0 | 70 | 160.7 + 11.4 + 27.9 = 200.0 | 25.2 | 460, 592 | 1.48% |
| | 2 | Before | 130,722 | 4,464 / 6,587 / 6,702 | 7.51 / 24.2 / 49.5 | 46 | 140.9 + 9.6 + 24.0 = 174.5 | 22.3 | 445, 606 | 0.26% |
| | 2 | After | 127,207 | 4,570 / 6,766 / 6,839 | 7.65 / 23.5 / 39.8 | 51 | 144.8 + 9.7 + 24.5 = 179.0 | 22.9 | 465, 609 | 0.13% |
| | 3 | Before | 122,744 | 4,686 / 7,102 / 7,457 | 7.60 / 24.4 / 68.9 | 52 | 149.3 + 10.6 + 25.7 = 185.6 | 23.6 | 472, 583 | 0.67% |
| | 3 | After | 110,233 | 4,884 / 7,519 / 7,647 | 10.9 / **373** / 433 | 98 | 151.0 + 10.3 + 24.8 = 186.1 | 23.5 | 466, 615 | 0.34% |

By the median of the three turns:

- **At 25,000, median and 1% waits were no worse beyond the spread.** Writes took 3.67 before and 3.64 after, and their slowest 1% 9.04 and 9.33. All six runs met the limits.
- **At 25,000, the nodes' CPU rose 2.5%,** from 604.1 to 619.1. Every run after was above every run before, though the nearest two differ by only 1.3.
- **Saturation fell 8.1%,** from 122,744 to 112,792. It was lower in each turn, by 4.2, 2.7 and 10.2%. The median is below the earlier range, but the ranges overlap,
  so the size is uncertain. The nodes' CPU there was 185.6 and 186.1. All six saturated runs missed the limits for writes, lookups and backlog.
- In the third saturated run after, the slowest 1% of lookups took 373, against 23.5 to 29.2 in the other five. Steal was low. Neither this nor the fall was traced.

**Every answer was checked, and none was wrong:** 220,518 in each run at 25,000 and 101,174 in each saturated one, by [the usual checks](../docs/benchmark.md#what-is-checked). No request failed.

These were short runs. They do not compare with those in `docs/performance.md`, which had a profile-guided build and ten times the rows.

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
