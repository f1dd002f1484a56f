# Mixed clusters start at 0.6.0

**Problem.** This build could run beside 0.4.0 and 0.5.0, and CI built five old releases to show it. Four took 10:35 of one 18:33 run.
Two open faults existed only beside 0.5.0. Pooled clients could swap persons (S91), and a replica took five seconds of "ready" pings for a peer's sync, which could lose entries.
Every peer counted as such an old one until its first answer, even in a cluster with none.

## What is given up

| Option | Verdict |
|---|---|
| Keep both, and patch the two faults | 0.5.0 does not say what it has synced, and its poolers' stamps have no room for a hash |
| Open only what 0.6.0 stored | The code review's list, with the most deleted. But a backup of 0.2.0 must restore for seven years, and nobody keeps five binaries that long |
| **Run beside 0.6.0 only, and open everything after a full stop** | Chosen. The way from 0.3.0 already worked so, and only its constant moved, from 5 to 7 |

Deleted: the guess at an old peer's syncs, the replica that gave up its confirmation in place of a pledge, the gates on messages of versions 6 and 7, and the writing of unencrypted backups.
`InTheWay` stays as a variant that is ignored, since later variants keep their numbers. Every decoder stays, and every gate on a stored position.

**Cost.** A node labels its folder with version 7 as it starts. So one node of 0.5.0 on which this build was tried cannot go back. The manual says so.

## What version 8 would have broken

`readers()` dates old records by the position of the key `version`. The rise to 8 overwrites it. Every read of `diff()` under 0.6.0 would then have counted as one of 0.4.0's, and could no longer be settled.
The old code kept that position only when it rose from exactly 6, which a cluster born in 7 never did. Any rise now keeps both positions, under `sixth` and `seventh`.
Receipts, archives, labels and restores compare with "at least" or with the newest version, and needed nothing.

## Fixtures

| Option | Verdict |
|---|---|
| Add each case to the one stored cluster of each release | Small, but the cases damage folders, move the horizon and reuse names |
| Record the old binary's traffic, and play it back | No script changes, but nobody could read a failure |
| **Each script keeps its old half as a function, and its result is stored** | Chosen. The recipe cannot drift from the test, and the controls stay |

They take 10 MB in all. Most are 8 to 30 kB. Those with sealed segments repeat one random row, which the log does not notice and xz does.
I expected to need a tool that moves a cluster to other ports. Its list of members is signed, and its log names archives by path, so each fixture comes back on the same ports and in the same folder instead, under a claim.
Certificates last two years and request ids 30 days, so the fixtures would have rotted. Every program that a script starts has its clock set back to the moment of the stop.

A fixture has no markers, so its start is one after a reboot. `upgrades/full_stop_rises_before_serving` replaces `tests/upgrade/test_full_stop.py`, for three releases.
It no longer runs 0.3.0 against an upgraded folder. `test_gate.py` does that with 0.6.0.

## Each script

Of 105, 75 have fixtures, 15 run 0.6.0, 12 are deleted, and 3 changed with the fixes of their bugs.

| Script | Now | Note |
|---|---|---|
| `access/old_view_narrowed_before_upgrade` | Fixture of 0.3.0 |  |
| `access/old_view_past_refused_for_star` | Fixture of 0.3.0 |  |
| `access/old_view_same_text` | Fixture of 0.3.0 |  |
| `access/replaced_view_opens_past` | Fixture of 0.1.0 |  |
| `archives/upgraded_heir_loses_old_key` | Fixture of 0.5.0 | With no filler in the archive |
| `evidence/false_receipt_fields_pass` | Fixture of 0.3.0 |  |
| `evidence/old_receipt_of_view_row` | Fixture of 0.3.0 |  |
| `evidence/older_history_has_no_receipt` | Fixture of 0.2.0 |  |
| `evidence/true_old_receipts_fail_replay` | Fixture of 0.3.0 |  |
| `evidence/word_diff_excuses_false_length` | Fixture of 0.3.0 |  |
| `files/dump_still_miscounted` | Fixture of 0.3.0 | 0.3.0's server took the first rows too |
| `files/edited_copy_of_older_stopped_dump` | Fixture of 0.4.0 |  |
| `files/edited_copy_of_older_stopped_load` | Fixture of 0.4.0 |  |
| `files/old_client_repeats_dump` | Deleted | 0.3.0's `import` is an old program, not stored data |
| `files/old_dump_cannot_finish` | Fixture of 0.3.0 | Its control was not to upgrade, so it has none |
| `files/old_dump_trusts_unfilled_key` | Fixture of 0.3.0 |  |
| `files/old_load_read_anew` | Fixture of 0.3.0 | Its control was not to upgrade, so it has none |
| `files/old_load_repeats` | Fixture of 0.3.0 |  |
| `files/older_dump_with_settings_goes_on` | Fixture of 0.5.0 |  |
| `files/older_load_hides_other_settings` | Fixture of 0.5.0 |  |
| `files/older_load_still_hides_settings` | Fixture of 0.5.0 |  |
| `files/older_stopped_load_repeats_under_name` | Fixture of 0.3.0, 0.4.0 |  |
| `files/second_copy_of_older_load_is_skipped` | Fixture of 0.3.0 |  |
| `files/stopped_by_0_4_0` | Fixture of 0.4.0 | Less its half beside a running 0.4.0 |
| `files/stopped_load_keeps_its_reading` | Fixture of 0.4.0 | 0.4.0's server took the first rows too |
| `history/horizon_still_changes_op` | Fixture of 0.3.0 |  |
| `history/old_view_follows_name` | Fixture of 0.3.0 |  |
| `queries/guard_now_follows_outer_join` | Fixture of 0.5.0 |  |
| `queries/old_receipt_of_view_refuted` | Fixture of 0.5.0 |  |
| `read_log/first_claim_hides_loss` | Fixture of 0.3.0 |  |
| `read_log/going_back_makes_gap` | Runs 0.6.0 |  |
| `read_log/old_fetch_error_hidden_in_past` | Changed with its bug | S49 |
| `read_log/old_fetch_error_hides_reader` | Fixture of 0.5.0 |  |
| `read_log/old_readers_receipt_refuted` | Fixture of 0.5.0 |  |
| `read_log/old_records_omit_readers` | Fixture of 0.5.0 |  |
| `read_log/older_reads_not_listed` | Fixture of 0.2.0 |  |
| `read_log/receipt_of_omission_refuted` | Changed with its bug | R110 |
| `read_log/upgrade_rewrites_old_records` | Fixture of 0.3.0 |  |
| `recovery/drill_with_mixed_footers_is_refused` | Fixture of 0.3.0 |  |
| `recovery/old_drill_passes_for_original` | Fixture of 0.3.0 |  |
| `recovery/trimmed_old_log_never_starts` | Fixture of 0.3.0 |  |
| `transactions/old_id_takes_undone_write` | Fixture of 0.3.0 |  |
| `upgrades/backup_during_upgrade_restores_with_old` | Deleted | Going back to 0.4.0. `test_gate.py` goes back to 0.6.0, and `mended_backup_fails_old_restore` has the rest |
| `upgrades/backup_names_no_version` | Deleted | A running 0.3.0. The handshake's test has the refusal |
| `upgrades/closed_id_beside_old_projection` | Deleted | A running 0.4.0 |
| `upgrades/correction_precedes_version` | Deleted | A running 0.4.0. It was open, as a limit |
| `upgrades/corrections_wait_for_version` | Fixture of 0.4.0 | Less its half beside a running 0.4.0 |
| `upgrades/damaged_replica_waits_beside_old_one` | Runs 0.6.0 |  |
| `upgrades/each_release_is_trimmed` | Fixture of 0.1.0, 0.2.0, 0.3.0, 0.4.0 | This build now does the first trim. A folder that 0.5.0 trimmed is kept for 0.3.0's log alone, and only has to start |
| `upgrades/foreign_key_trusts_stray` | Fixture of 0.3.0 |  |
| `upgrades/history_before_version_6` | Fixture of 0.4.0 | Less its half beside a running 0.4.0 |
| `upgrades/hole_waits_beside_old_replica` | Runs 0.6.0 |  |
| `upgrades/horizon_hides_borrowed_view` | Fixture of 0.3.0 |  |
| `upgrades/key_columns_counted_from_zero` | Fixture of 0.4.0 | Its control was not to upgrade, so it has none |
| `upgrades/mended_backup_fails_old_restore` | Fixture of 0.4.0 | Less its half beside a running 0.4.0 |
| `upgrades/mixed_releases_never_make_way` | Runs 0.6.0 |  |
| `upgrades/mixed_releases_never_make_way` | Runs 0.6.0 |  |
| `upgrades/new_function_stops_old_writers` | Deleted | A running 0.4.0. `stored_names_run_on_older_releases` asks the same of 0.6.0, for views |
| `upgrades/old_check_spells_no_name` | Fixture of 0.5.0 |  |
| `upgrades/old_execute_repeat_refused` | Fixture of 0.5.0 |  |
| `upgrades/old_formula_stops_restore` | Fixture of 0.5.0 |  |
| `upgrades/old_heir_cannot_set_archive` | Deleted | A running 0.5.0. It was open, as R101 |
| `upgrades/old_history_receipt_refuted` | Fixture of 0.3.0 |  |
| `upgrades/old_id_ignores_savepoint_name` | Fixture of 0.3.0 |  |
| `upgrades/old_lookup_follows_path` | Changed with its bug | W205 |
| `upgrades/old_node_called_rival` | Deleted | A running 0.3.0 |
| `upgrades/old_projection_refuses_pooled_stamp` | Runs 0.6.0 |  |
| `upgrades/old_receipt_fails_on_missing_role` | Fixture of 0.5.0 |  |
| `upgrades/old_receipt_refuted_by_policy_fixes` | Fixture of 0.5.0 |  |
| `upgrades/old_repeat_gives_hidden_rows` | Fixture of 0.5.0 |  |
| `upgrades/old_replica_below_floor_called_damaged` | Fixture of 0.3.0 |  |
| `upgrades/old_request_withheld_after_upgrade` | Fixture of 0.5.0 | A full stop, and no control |
| `upgrades/old_true_retry_gets_no_results` | Fixture of 0.3.0 |  |
| `upgrades/old_true_retry_refused` | Fixture of 0.3.0 |  |
| `upgrades/old_true_retry_with_serial_refused` | Fixture of 0.3.0 |  |
| `upgrades/old_view_constant_changes_object` | Fixture of 0.5.0 |  |
| `upgrades/old_view_shown_with_new_columns` | Fixture of 0.2.0, 0.3.0, 0.4.0 |  |
| `upgrades/old_view_stops_pg_views` | Fixture of 0.5.0 |  |
| `upgrades/own_namespace_breaks_view` | Fixture of 0.5.0 |  |
| `upgrades/person_changes_owner_at_rise` | Runs 0.6.0 |  |
| `upgrades/pooled_person_swapped_in_upgrade` | Runs 0.6.0 |  |
| `upgrades/refused_label_blocks_pool_in_upgrade` | Runs 0.6.0 |  |
| `upgrades/stored_answers_cross_releases` | Runs 0.6.0 |  |
| `upgrades/stored_cast_keeps_trimming` | Fixture of 0.5.0 | Its control was not to upgrade, so it has none |
| `upgrades/stored_forms_keep_their_reading` | Fixture of 0.3.0 |  |
| `upgrades/stored_forms_still_bind` | Fixture of 0.3.0 |  |
| `upgrades/stored_names_run_on_older_releases` | Runs 0.6.0 |  |
| `upgrades/stored_nullif_breaks` | Fixture of 0.3.0 |  |
| `upgrades/stored_pattern_refused` | Fixture of 0.3.0 |  |
| `upgrades/stored_spelling_breaks_fourth` | Deleted | A running 0.4.0 |
| `upgrades/stored_word_pattern_refused` | Fixture of 0.3.0 |  |
| `upgrades/upgrade_changes_unlisted_answers` | Deleted | A running 0.4.0 |
| `upgrades/upgrade_closes_view` | Fixture of 0.3.0 |  |
| `upgrades/upgrade_needs_clocks` | Fixture of 0.3.0 | Clocks differ only after the stop |
| `upgrades/upgrade_opens_dropped_view` | Fixture of 0.1.0 |  |
| `upgrades/upgrade_setval_other_table` | Fixture of 0.2.0 |  |
| `upgrades/upgrade_shifts_view_columns` | Fixture of 0.2.0 | Its control was not to upgrade, so it has none |
| `upgrades/upgrade_sleeps_after_outage` | Fixture of 0.3.0 |  |
| `upgrades/upgrade_stuck_on_slow_link` | Fixture of 0.3.0 | Its control is now a fast link |
| `upgrades/upgrade_unguards_pooled_argument` | Runs 0.6.0 |  |
| `upgrades/upgraded_replica_is_never_mended` | Runs 0.6.0 |  |
| `upgrades/upgraded_replica_is_never_mended` | Runs 0.6.0 |  |
| `upgrades/version_5_stores_new_sql` | Deleted | A running 0.4.0 |
| `upgrades/way_back_lacks_archive_key` | Runs 0.6.0 |  |
| `upgrades/way_back_misreads_backup` | Deleted | Going back to 0.2.0. `test_gate.py` has 0.6.0 refuse a later backup |
