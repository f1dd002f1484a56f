# Bugs found since 0.3.0 that are still open

Each has a script of that name under `tests/regressions/scripts`, whose opening lines give the steps. Every finder is a tester, and a model.
A bug has a file of its own once a fix has been tried. Otherwise the cause here is its finder's, from reading the code.
*New* means that 0.3.0 did not have it. Of the first list's scripts, one each of H8, H11, R1 and R6 still shows.

| Bug | Rank | Script | Finder | Cause, and a fix to try |
|---|---|---|---|---|
| W70 | 1, new | `added_write_after_busy_lock` | `last4` | `begins_as` skips its check of writes if the record has a refused lock. Check those before that lock |
| W70 | 1 | `serial_and_lock_save_failed`, `second_of_shape_saved` | `retries4`, `last4` | A failing statement that has moved and has other values is not recognised. A match by shape was undone |
| W109 | 1 | `dump_rows_load_twice` | `imports2` | A dump has one sample for all its tables, of statements, under the table's id. Keep one for each table, of rows, under its name |
| W110 | 1 | `loader_copies_load_twice` | `imports2` | The list of loads is under the table's name alone, and a sample of 64 misses an excerpt |
| W101 | 1 | `edited_file_after_migration` | `third3` | See its file |
| W104 | 1 | `killed_run_leaves_head_behind` | `imports2` | A run mends `head` only after it has replaced it. Replace it under a lock or a condition |
| W105 | 1 | `backup_misses_silent_damage` | The fixer of W105 | See its file |
| W11 | 1 | `lone_stale_cluster_folder` | The fixer of W11 | After a reboot no fix is possible. See its file |
| W68 | 2, new | `plain_reader_stays_stale` | `retries4` | See its file |
| W68 | 2 | `try_after_migration_sees_no_one_state` | The fixer of W68 | See its file |
| W28 | 2, new | `view_lookup_silent_when_picked` | The fixer of W28 | The refusal told of hidden rows. See its file |
| W28 | 2 | `expired_still_silent`, `expired_record_in_view`, `expired_value_unchecked` | `past3`, and the fixers of W28 | The guard goes by the shape of a condition. See their files |
| W28 | 2, new | `view_column_lookup_silent`, `hidden_row_refuses_view` | `last3` | Let a lookup mark its row, and raise the error above the view's outermost fence |
| S8 | 2, new | `lookup_tells_hidden_patient` | `last3` | The same |
| W76 | 2 | `odbc_autocommit_reads_stale` | `connectors` | The driver's hidden transaction reads one snapshot. See its file |
| W18 | 2 | `horizon_still_changes_op` | `history` | Only for reloads that 0.3.0 stored. See its file |
| S30 | 2 | `restart_forgets_revocation` | `disks2` | Rival lists are kept only in memory |
| S19 | 2 | `settled_read_as_other_role` | `answers2` | A query cannot be run as its recorded role |
| S23 | 2 | `failed_projection_records_no_refusal` | `promises` | See its file |
| W68 | 2, new | `retry_fails_after_changed_query`, `retry_refused_after_migration`, `retry_refused_for_busy_lock`, `odbc_retry_refused` | `retries4` | See their files |
| R24 | 2, new | `repeat_blocks_later_writes`, `label_taken_by_next_write` | `promises2`, `answers2` | Two fixes each saved a write twice, and were undone |
| W69 | 2, new | `old_true_retry_with_serial_refused` | The fixer of W69 | A record of 0.3.0 cannot tell this from a false repeat |
| S7 | 2, new | `access/reader_gets_40001` | `guard2` | A cursor on a replaced view ends. See its file |
| W49 | 2, new | `feed_in_parts_refused` | `past2` | Its fix hid a gap, and was undone |
| R23 | 2, new | `group_names_refused`, `old_dump_cannot_finish` | `second` | The price of refusing what might be lost or loaded twice |
| H11 | 2 | `large_write_fails_others` | `known` | Not attempted. Send a large entry's body ahead of its position |
| H14 | 2 | `reboot_beside_full_disks` | `votes2` | Confirming a replica needs a commit. See its file |
| H33 | 2 | `cut_leader_after_large_write` | `promises4` | The grace for a large entry outlasts its work, in `network/channel.rs`. End it with the work |
| R1 | 2 | `catch_up_bound_large_entry`, `large_entry_crosses_many_times` | `known`, `core5` | No program can meet the first. See their files |
| R16 | 2 | `bulk_write_ends_late_lock`, `held_cursor_write_ends_lock` (new) | `core5` | See `R16-joined-claim-ends-lock.md` |
| R33 | 3 | `apply_stops_wait_limit` | `promises4` | Only a tick ends waits, and it queues behind the apply. End them on the driver's own task |
| R6 | 3 | `majority_survives_unserved` | `promises` | No fix is possible. See its file |
| H8 | 3 | `groups_outgrow_memory` | `stress` | It shows in some runs. See `H8-freed-memory-kept.md` |
| H10 | 3 | `small_reads_grow_the_log` | `known` | See its file |
| H7 | 3, new | `slow_reader_is_cut_off` | `limits1` | See its file |
| H31 | 3 | `stalled_terminal_freezes` | `core5` | A terminal reports room for less than a line |
| R60 | 3 | `seed_counts_late_client` | The simulator | The check is at fault. See its file |

With no script yet:

- At `bae3e42`, `daybook sim --seed 126354432608765` missed the catch-up bound. A new cluster's first leader resigned, and no other was elected
  within the second, after one replica had been doubled and another emptied. Seed 800375 missed it at `7cad225`. Neither has been traced further.
- One seed of 2,000 failed beside the fixes of R50 to R53, and its number was not kept. The next 9,000 passed.
- [R8](R8-old-leads.md) lists small faults that were seen once.
- What the README's known issues mark as having none, and what each bug's own file says is left.
