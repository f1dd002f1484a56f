# Bugs found since 0.3.0 that are still open

Each has a script of that name under `tests/regressions/scripts`, whose opening lines give the steps. Every finder is a tester, and a model.
A bug has a file of its own once a fix has been tried. Otherwise the cause here is its finder's, from reading the code.
*New* means that 0.3.0 did not have it. The rows of the first list that are still open are H7, H8, R1, R2, R6 and one case of H11.

| Bug | Rank | Script | Finder | Cause, and a fix to try |
|---|---|---|---|---|
| W74 | 1 | `odbc_autocommit_write_races`, `odbc_write_lost_after_for_update` | `connectors`, `retries2` | The driver ignores the error of its own `COMMIT`. See its files |
| W29 | 1 | `in_sample_redrawn` | `last2` | `add_member` in `plan/unnest.rs` keeps a side that draws whole only for an outer join. Do so for a semi join too |
| W70 | 1 | `query_frees_failed_request` | `last2` | A rerun does not give the stored error again, and any `40001` withdraws it |
| W11 | 1 | `lone_stale_cluster_folder` | The fixer of W11 | After a reboot no fix is possible. See its file |
| W49 | 2 | `feed_limit_gap`, `feed_numeric_bound_gap` | `last1` | `coverage.rs` uses the last part's tables only if the next starts at its very end. Remember its start too |
| S4 | 2 | `explain_repeat_quotes_value` | `last1` | The guard on a repeat's error leaves out `EXPLAIN` |
| W49 | 2 | `parts_on_two_connections_miss_table` | `guard2` | Only a session remembers which tables its last part had |
| W76 | 2 | `odbc_autocommit_reads_stale` | `connectors` | The driver's hidden transaction reads one snapshot. See its file |
| W86 | 2, new | `given_up_request_misdated` | `promises3` | `give_up` commits the record without the run's reads. Store the run's position in it |
| W68 | 2, new | `try_sees_no_one_state`, `repeat_contradicts_itself` | `promises2`, `retries2` | Its fix let a failed request commit, and was undone. It needs a new stored form |
| W28 | 2 | `expired_record_in_join`, `expired_span_new_holes` | The fixer of W28, `guard2` | The guard goes by the shape of a condition. See its files |
| W18 | 2 | `horizon_still_changes_op` | `history` | Only for reloads that 0.3.0 stored. See its file |
| W19 | 2 | `constant_error_by_index` | The fixer of W19 | See its files |
| W32 | 2 | `replay_in_other_zone` | `console` | The read log does not record the time zone |
| W87 | 2, new | `canceled_request_keeps_error` | `promises3` | A cancel ends the wait for a read's record after the outcome has committed. Let it not, and give `40003` on a timeout |
| W70 | 2, new | `rollback_burns_id` | `third` | Its fix broke P14, and was undone. See its files |
| R24 | 2, new | `repeat_blocks_later_writes` | `promises2` | Its fix saved a batch twice, and was undone |
| W69 | 2, new | `old_true_retry_refused` | `retries` | A record of 0.3.0 cannot tell this from a false repeat |
| W23 | 2, new | `repeat_denied_after_migration` | The fixer of W23 | A request's record needs the ids of the relations that it read |
| S7 | 2, new | `access/reader_gets_40001` | `guard2` | A cursor on a replaced view ends. See its file |
| S8, W49 | 2, new | `replayed_view_closes_past`, `feed_in_parts_refused` | `past2` | Their fixes leaked a column and hid a gap, and were undone |
| R23 | 2, new | `group_names_refused`, `old_dump_cannot_finish` | `second` | The price of refusing what might be lost or loaded twice |
| R3 | 2 | `wait_passes_unreliable` | `status2` | Soundness is the leader's view alone, and knows no slow disk and no single wrong clock |
| H30 | 2 | `stall_loses_lock` | `status2` | Not established. A link that is abandoned during a stall may stop renewing its places |
| H28 | 2, new | `stays_with_slow_source` | `votes2` | `stays_until` is renewed for as long as bytes arrive. Bound it. The fix was kept, since without it every slow link made a projection change source without end |
| H2 | 2, new | `slow_leader_with_large_rows` | `votes2` | Arriving bytes still excuse a leader whose rows are over 2 MB. The fix was kept, since without it one large entry stopped the log |
| H14 | 2 | `reboot_beside_full_disks` | `votes2` | Confirming a replica needs a commit. Keep a reserve on each disk |
| R16 | 2 | `bulk_write_ends_unrelated_lock` | `votes2` | A bulk write that keeps meeting locks claims whole ranges |
| H8 | 3 | `projection_catch_up_memory` | `mending` | A projection unpacks whole parcels |
| R29 | 3, new | `full_join_keeps_whole_side` | `forms2` | `kept_if_drawn` keeps the whole side. Keep only the members that draw |
| R27 | 3, new | `whole_restore_moves_time` | `operator3` | With no later entry to ask, the genesis takes the last one's time |
| R30 | 3, new | `export_through_link_refused` | `tools2` | No draft can be made beside the file. See `W33-output-file-not-kept.md` |
| R31 | 3 | `seed_dates_entry_early` | The simulator | Not traced. The leader may have learned the time in the very step in which it wrote an entry without one |
| R14 | 3 | `cancel_breaks_other_cursor` | `drivers` | All of a session's queries watch one flag |

With no script yet:

- At `bae3e42`, `daybook sim --seed 126354432608765` missed the catch-up bound. A new cluster's first leader resigned, and no other was elected
  within the second, after one replica had been doubled and another emptied. Seed 800375 missed it at `7cad225`. Neither has been traced further.
- With one second of slack, 3 of 13 records of CI's fault run broke `wait-limit` on a busy machine. So that run has four.
- What the README's known issues mark as having none, and what each bug's own file says is left.
