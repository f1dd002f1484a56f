# Review of the tests changed since 0.6.0

A tester, a model that wrote none of them, read each change below in its diff. It built nothing, so the verdicts come from reading unless a row says otherwise.
It covers the changes for `import`, the console, backups' keys, work in parts, handovers, the simulator's wire protocol and cleanup. It does not cover the move of older releases' tests to fixtures.

## Looser

| Change | What now passes | Narrowest fix |
|---|---|---|
| Cleanup that pays, beside the unchanged `recovery/snapshot_pins_damaged_store` and `copy_fills_own_disk` | Each advances the horizon over no garbage, sleeps, and relies on one run. That cleanup no longer comes. With 12 MB, a real node kept three runs where 0.6.0 had one | Delete a quarter of some spare rows first, and wait for `store_cleaned_position` |
| The same, beside `tests/faults`, `tests/outside` and `store_scale` | A run with no cleanup. The first two promise one, and never read that metric. A run of about a minute left 3 MB, which is still cleaned up freely, but longer runs and `backlog.py` have more | Sample the metric, and require that it rose during the faults |
| The same, in the simulator | Its stores keep the 4 MiB that are cleaned up freely, so small stores never measure their garbage under faults | Draw `free_cleanup_bytes` for each seed, with 0 among the choices |
| A stale statement in the simulator, 07e81b7e | Any `FETCH` of a declared cursor may get that error, with no change of schema and no earlier cursor | Require that its connection has described a cursor with other columns |
| A denial in the simulator, c0ac6630 | A `42501` to a role that had the privilege, if a `REVOKE` follows between that answer and the commit. It mends a check that went by the wrong table after a swap of names | Judge the denial by the tables that its names meant when it came |
| A conflict in the simulator, c0ac6630 | After a `42501`, a `40001` is explained by a changed grant on any table of that statement. Before, only the first denied table counted. Errors' rows now include the transaction's own writes, which is right | None, if the denial may name any of them |
| `the_header_or_the_user_says_that_rows_end_with_a_separator` | All six rows get `--format plain`, where two need it. So the other four are no longer read with no option | Use `try_read_plain` |
| `against_copy.rs` and `layouts.rs`, through `try_read_plain` | A question about the format, as the new rule demands. Rows, seeds and thresholds are the same. But its check that the readings differ also passes when COPY's reading is refused | Count those cases, and bound them |
| `handover_beside_entries_of_2mb`, in its control | `lead` may exit with 1. The rest is stricter: the refusal, the unmoved lead and `--now`, on both releases | Check the exit code in the control |

## As strict, or stricter

| Change | Verdict |
|---|---|
| `backup_takes_retired_key_silently`, `restored_cluster_backs_up_under_retired_key` | Stricter. They need a refusal that creates nothing, and the second runs both of its cases |
| `backup_takes_foreign_key`, `backup_warns_of_key_never_rotated` | Stricter. A refusal no longer passes |
| `backup_machine_stops_after_rotation`, `retired_key_reads_new_backup`, `retired_key_returns_by_restore`, `rotated_backups_are_restorable` | As strict. They gain the flag, and keep their checks |
| `parts_keep_other_duplicate` | As strict for the new rule: exactly the ten lowest keys |
| `parts_take_reloaded_key_twice` | Stricter: `0A000` for the key, and each row exactly once |
| `work_takes_no_added_key_twice` | As strict. Its two updates of the key are now refused, which the script above checks |
| The console's `lookUp`, and its two searches by part | As strict. `lookUp` always chooses a match, so no search through it shows that exact is the default |
| The simulator's lost disks, for answers that a slow client reads late | As strict. It gives such an answer the same excuse as one that was read at once |
| The simulator's cut-off requests, its five new endings, and its clients | Stricter. The clients draw other numbers, so an old SQL seed no longer plays its old run |
| The simulator's `move_lead` | The same fault as before |
| `tests/determinism/run` | Stricter: 48 seeds, half of them on the wire |
| The archive's simulated bucket | Stricter. A listing takes time for each page of 50 |
| `scripts/benchmark`: `cleanup`, `third-failure` | Stricter: each fails without a cleanup. Its help now asks for a smaller preload, so the figures will not compare with older ones |
| `scripts/benchmark`: `cost`, `serving` | Stricter. They refuse a run that is too short to measure |
| The store's tests of cleanup and vetting, and the archive's of snapshots | Only additions |

These unchanged ones wait for their cleanup, and so cannot pass without it: `stuck_file_stops_cleanup`, `dropped_copy_never_returns`, `kept_copy_never_fits`, `disk_barely_fits_copy`, `misses_crowd_the_archive`,
the scenarios that await or reach one, and `billion` in `seven-years.sh`. So does `store_fill`, which would wait for ever if none paid.
