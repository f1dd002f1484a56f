# The first check of 0.7.0's promises

A tester, a model that wrote none of the code, read the changes up to 07e81b7e and those for cleanup and snapshots' checks. It then used debug builds on real processes, beside 0.6.0 and PostgreSQL 15.
The machine had 32 cores and a load average of 80 to 320, so no time here says anything about speed.

## Found

| What | Kind | In 0.6.0 |
|---|---|---|
| `/health` needs no login, and shows the names that users gave to stranded work in parts, such as `correct the doses of Ana Ruiz`. Nothing clears them | A leak | No |
| A one-column export in COPY's text format loads with its escapes as text, if a value is in quotes and has a comma or the only escape. The check reads it with a comma as its separator | Wrong data | Yes |
| `DROP ... IF EXISTS` of an index or a column's sequence, under another kind's word, succeeds and drops nothing. PostgreSQL gives `42809` | A wrong answer | Yes |
| `--format copy-text` and `copy-csv` drop U+FEFF from the first value of a file with no header | Wrong data, and rare | It has no such option |
| `backup` of a restored cluster whose key was never rotated is refused while no projection is up. The manual says so, but the drafted upgrade step did not | A missing upgrade step | No |
| Two scripts have lost the cleanup that they rely on, and the fault suites never check for one | [Weaker tests](changed-tests-0.7.0.md) | No |

Smaller things:

- `status` says that only 0.6.0 can finish an insert that reads `AS OF` a position and began at cluster version 7. The new build finished it.
- The console trims what is typed, so an exact search for `P12 ` shows `P12`, and never the value with the space. A `TIME` is compared as text, so `10:30` does not find `10:30:00`.
- `ALTER TABLE IF EXISTS` of an index with `OWNER TO` or `SET (fillfactor = 70)` gets `42809`, which PostgreSQL accepts.

## Runs that failed

`tests/faults/runner.py` ran the usual faults once, on 5 + 3 processes at 300 requests a second. No answer was wrong and no write was lost, among 14,132 judged answers.
It broke `stale-after` twice in 966: a synced role's `AS OF` read got `YD003` after 1 s, waiting for its record. Those came during `kill_repeatedly` and `forget_behind_partition`.
The same command on 0.6.0 broke that rule three times in 1,269, in the same way, and `wait-limit` once. The load is the likely cause, but that was not traced. Neither was run again.

## Tried, and held

| Subject | What was done |
|---|---|
| Cleanup and snapshots | For 130 s, 5,390 skewed writes ran on a store of 10 MB, with a moving horizon, 13 snapshots, a handover and nine kills or emptied disks. The projections cleaned up at different positions. All 625 `AS OF` answers were exact, and so were 30 after a restore from the last snapshot |
| Cleanup's threshold | In 12 MB, deleting a fifth or an eighth of the rows, or emptying half, freed what 0.6.0 frees |
| Work in parts | 28 cases: generated, dropped, retyped and composite keys, joins, views, indexes, and pasts from before the key, a `TRUNCATE` or a `DROP`. Work that the new build began was finished by 0.6.0, and after the version rose. Another role learns nothing from the `22023` |
| `import` | 266 random exports of PostgreSQL, each with and without `--format`. The only wrong values were from U+FEFF. Two more differed because text `NA` was exported with `NULL 'NA'`, which COPY itself cannot read back. A stopped load refuses to go on in another format |
| `export`, then `import` | Of 117 tables, 103 came back exactly, 13 were refused for a row of NULLs, and one for an escape in a quoted value of several lines |
| `backup` | With one replica of three and no projection, it saves what 0.6.0 does: after a restart, with an archive, and with a removed member |
| S3 errors | 15 replies with the token in the body, under 200, 301, 403 and 404, to lists, reads and writes. None showed it |
| `lead` | With and without `--now`, under leaders of both releases. It does not wait for a projection that is paused or dead |
| `ALTER TABLE` and its neighbours | 55 statements on both servers |
| The console | 13 exact searches over eight types, and a reordering character in an error |
| A repeat's stored error | The earlier review's script passes |

**A wrong guess.** A counter's small versions beside large rows should have made each cleanup rewrite those rows. With 12 MB they did not, and the control rewrote more than the test. That script was dropped.

## Not tried

A split ClientHello, a real dump with `MAINTAIN`, a real S3 server, listings of many pages, a forged snapshot, an overdue drain on a slow link, caching projections, `tests/outside`, `backlog.py` and the simulator.
