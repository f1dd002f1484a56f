# Fixed bugs that only a timed script guarded

**Problem.** CI skips the fixed bugs in `timed.txt`, which had 249 scripts. No loss, wrong answer or leak should depend on those alone.

**How I knew.** For 156 of them, the journal names another test that still exists. That was matched by name, and those tests were not read.
Of the rest I read what the journal says, but for `limits/` and `availability/`, and then the script wherever it named no other test.

| Script | Its certain test |
|---|---|
| `archive_restarts_under_lost_mount` | New: `nothing_is_written_to_the_folder_that_a_lost_mount_leaves` |
| `gap_ignores_stale_after` | New: the script `high_stale_after_prolongs_answers` |
| `killed_projection_forgets_strict_refusal`, `hung_disk_hides_failed_logins` | Themselves, unchanged. A longer pause cannot fail them, so they have left the list |
| `far_blank_fills_itself` | `a_deposed_leader_does_not_fill_a_majority_of_lost_disks` |
| `old_drill_passes_for_original` | `the_log_of_a_cluster_restored_from_this_one_is_refused`, with old footers and new, though not both in one log |
| `unfinished_index_drops_inserts` | `an_unfinished_key_decides_no_answer_and_skips_no_row` |
| `stale_parameter_type`, `stale_parameter_types`, `stale_type_changes_write` | `crates/wire/tests/wire/schema_changes.rs` |
| `copy_runs_on_other_ports` | `up_does_not_take_a_running_cluster_for_its_copy` |
| `replaced_table_loads_twice`, `unreached_table_loads_twice`, `killed_dump_blames_dropped_table` | Their mechanism is gone. [Its successor](loads.md) has its own tests |

Those of the first three rows were each seen to fail with the fix taken out.

**One script had gone blind.** `fetched_receipts_unrecorded` passed with its fix's wait taken out. The receipts did leave early, but the two replicas that lived had witnessed their records, so `readers()` still listed them.
It now fails on any receipt that leaves with no majority. A longer pause cannot fail it, so it has left the list.

## `used_spaces_stall_projections`

It failed once on a crowded machine, with 22% of the time in stalls against 20% allowed. Its steps were then run three times beside a twin cluster with no used spaces, and a loop of bare syncs, at loads of 48 to 162.

In six windows of 15 s after the horizon moved, no update took over 0.07 s, and the longest was within 0.01 s of the twin's. With both clusters on one crowded core, two more windows stalled for 2% and 0%, and the twin's for none.
The used cluster took up to 1.5 s more of processor time in a window. Its busiest thread was the store's scrub, and in two runs it took more before the horizon too.

So the old bug has not returned, and the one failure was not reproduced. The script compares 3 s with the next 15, and so blames the horizon for any load that starts between them. That is the likely cause. The script is unchanged.
