# Bugs that are still open

Each has a script of that name under `tests/regressions/scripts`, whose opening lines give the steps, and a file here with its finder and its cause.
*New* means that 0.3.0 did not have it.

| Bug | Rank | Script | What was tried |
|---|---|---|---|
| W70 | 1 | `own_branch_passes_error` | Four wider rules, each of which refused true retries |
| W111 | 1 | `copies_past_the_guard` | Several rules of comparison. A much edited copy can be the same bytes as a new file |
| W162 to W164 | 1 | `unreached_table_loads_twice`, `moved_columns_hide_copy`, `far_instant_in_local_time_loads_twice` | No fix was built for these, the last of three rounds of finds |
| W105 | 1 | `backup_misses_silent_damage` | Reading every part works, and would take hours for each run |
| W11 | 1 | `lone_stale_cluster_folder` | After a reboot no fix is possible |
| W157 | 2 | `expired_inner_column_silent` | Three kinds are fixed. A guard for every computed column refused true answers, and was undone |
| W18 | 2 | `horizon_still_changes_op` | A search of the log, which made each query 500 times slower |
| W121 | 2 | `feed_connections_miss_insert` | The rule that catches it refuses every new follower's backlog |
| W68 | 2 | `try_after_migration_sees_no_one_state` | The old snapshot, which failed retries that write a new table |
| W68 | 2 | `left_over_id_still_stale` | Fixed for a leading lookup. No fix was built for the query that failed |
| W76 | 2 | `odbc_autocommit_reads_stale` | A refusal, which broke reports with autocommit off. The driver sends the same in both modes |
| W134 | 2 | `pooled_statement_misreads_present` | Fixed for reads of the past. The same check would refuse every pooled `SELECT *` of an altered table |
| W90 | 2 | `held_cursor_between_writes_of_its_table` | A refusal, which broke a program that follows the manual |
| S43 | 2 | `hung_disk_hides_failed_logins` | No fix was built |
| W68 | 2, new | `retry_fails_after_changed_query`, `retry_refused_after_migration`, `cached_lookup_retry_refused`, `inserter_retry_refused_after_lock`, `past_read_refuses_lost_retry` | The price of never saving a request that may have failed |
| R24 | 2, new | `repeat_blocks_later_writes`, `label_taken_by_next_write` | Two fixes each saved a write twice, and were undone |
| W69 | 2, new | `old_true_retry_with_serial_refused` | A record of 0.3.0 cannot tell this from a false repeat |
| S7 | 2, new | `reader_gets_40001` | A cursor on a replaced view ends. See its file |
| W49 | 2, new | `feed_in_parts_refused` | Its fix hid a gap, and was undone |
| W156 | 2, new | `other_shop_refuses_view` | Undoing its cause would bring back a leak |
| R23 | 2, new | `group_names_refused` | Passing over such a title could lose a row |
| W165 to W168 | 2, new | `settled_load_returns_after_migration`, `killed_dump_blames_dropped_table`, `dropped_column_refuses_other_file`, `resumed_dump_refused_after_delete` | No fix was built |
| H11 | 2 | `large_write_fails_others` | No fix was built. It needs a large entry's body to travel ahead of its position |
| H14 | 2 | `reboot_beside_full_disks` | One fix lost more than it gained. What is left changes the rule of quorums |
| R1 | 2 | `catch_up_bound_large_entry`, `large_entry_crosses_many_times` | No program can meet the first. A fix of the second took 50 s in place of 69, where 40 are allowed |
| R16 | 2 | `losing_bulk_write_ends_lock` | Fixed for writes that have lost no conflict. No fix was built for the rest |
| H37 | 2, new | `bulk_write_with_own_lock_starves` | No fix was built |
| R6 | 3 | `majority_survives_unserved` | No fix is possible |
| H40 | 3 | `unopenable_vote_ends_replica` | No fix was built. A missing open segment would pass for the end of the log |
| H15 | 3 | `disk_barely_fits_copy` | No fix was built |
| H8, H34 | 3 | `groups_outgrow_memory`, `one_role_fills_query_memory` | The first shows only in some runs since its fix. No fix of the second was built |
| H10 | 3 | `small_reads_grow_the_log` | Long records are paced. A bound needs a quota that all projections share |
| R72 to R75 | 3 | `foreign_key_listed_reordered`, `set_constraints_is_a_write`, `portal_cannot_move`, `descriptions_differ` | No fix was built |

With no script:

- A retry of an id that `4f9294d` stored after a busy lock gets `22023`. [Its script](W68-old-refusal-never-met.md) needs that build.
- Promise 5's bound was missed twice in six healings of a saturated link, on a very busy machine. The cause was not found: see the `promises5` tester in [the leads](../leads.md).
- At `bae3e42`, `daybook sim --seed 126354432608765` missed the catch-up bound. A new cluster's first leader resigned, and no other was elected
  within the second, after one replica had been doubled and another emptied. Seed 800375 missed it at `7cad225`. Neither has been traced further.
- One seed of 2,000 failed beside the fixes of R50 to R53, and its number was not kept. The next 9,000 passed.
- [R8](R8-old-leads.md) lists small faults that were seen once, and each bug's own file says what its fix leaves.
