# Bugs found since 0.3.0 that are still open

Each has a script of that name under `tests/regressions/scripts`, whose opening lines give the steps. Every finder is a tester, and a model.
The cause is its finder's, from reading the code. A bug gets a file of its own when it is fixed, or when a fix has been tried.
Rank 1 comes first. *New* means that 0.3.0 did not have it.

| Bug | Rank | Script | Finder | Cause, and a fix to try |
|---|---|---|---|---|
| W67 | 1 | `caught_parse_error_commits` | `promises2` | An error at Parse is no step, so the commit does not check it. Make it a step that a later run prepares again |
| W69 | 1 | `old_id_ignores_savepoint_name` | `third` | A record of 0.3.0 has no savepoint names, so it vouches for a try that keeps what the first undid |
| S3 | 1 | `emptied_file_leaves_no_gap`, `first_claim_hides_loss`, `old_copy_leaves_no_gap` | `reads` | Only the weaker modes. See their files |
| W70 | 1, new | `rollback_burns_id` | `third` | A `ROLLBACK` after a handled error ends the request, so each true retry gets `22023`. It came with the fix of W61 |
| S2 | 2 | `horizon_hides_borrowed_view` | `second` | Only expired entries say who changed the view. See its file |
| W18 | 2 | `horizon_still_changes_op` | `history` | Only for reloads that 0.3.0 stored. See its file |
| W29 | 2 | `uuid_drawn_per_row_in_subquery` | The fixer of W29 | An item that could see an outer row is not kept |
| W58 | 2 | `resorted_file_loads_twice` | The fixer of W58 | A file is known by its bytes and its first and last rows. See its files |
| W49 | 2 | `feed_skips_during_regrant` | `drivers` | The feed filters tables by today's grants and moves on. Refuse at an entry where the role gains or loses a table |
| W68 | 2, new | `try_sees_no_one_state` | `promises2` | A stored error replaces a statement that succeeded, while the others read today's state. Give `40001` at `ROLLBACK TO` |
| H28 | 2, new | `lagging_projection_refuses_past` | `strict` | The read log's batches wait to be applied. Try `Ack::OnNotice`, and renew the claim apart |
| H26 | 2, new | `undone_reload_starves` | `third` | A reload that `ROLLBACK TO` undid still conflicts with the table's writers |
| R24 | 2, new | `repeat_blocks_later_writes`, `plain_write_gets_40001` | `promises2` | The guards against a driver's split batch and its own retry match too widely, and never expire |
| S14 | 2 | `refusal_without_record` | `promises2` | A fatal error is sent without passing the session's record of refusals |
| H16 | 2 | `feed_stuck_at_large_entry` | `ledger` | `ask_log` drops a question after 100 ms and throws away a late answer. Keep earlier questions open |
| H21 | 2 | `restart_on_full_disks` | `ledger` | A new leader answers no read until its first entry commits. Keep a reserve on each disk |
| R12 | 2 | `cut_off_projection_is_healthy` | `tools` | `serving` ignores staleness. Use the test that a login uses |
| R23 | 2, new | `group_names_refused`, `old_dump_cannot_finish` | `second` | The price of refusing what might be lost or loaded twice. See their files |
| H19 | 3 | `damage_on_stalled_disk_freezes` | `ledger` | A repair holds the feed's lock through its syncs |
| H20 | 3 | `waiting_revocations_use_up_threads` | `ledger` | Each wait for a roll call takes a blocking thread |
| H22 | 3 | `full_tmpfs_stops_replica` | `ledger` | The marker's first write is fatal. Allocate its page when it is opened |
| H23 | 3 | `unreadable_label` | `ledger` | `EIO` on the label is fatal. Treat it as damage |
| H24 | 3 | `feed_readers_put_off_election` | `ledger` | Answers to queries count as work on a large entry |
| R11 | 3 | `verify_accuses_first_fill` | `tools` | A new store has no manifest until its first flush |
| R13 | 3 | `django_keeps_old_check` | `drivers` | `pg_constraint.conkey` is NULL for a check |
| R14 | 3 | `cancel_breaks_other_cursor` | `drivers` | All of a session's queries watch one flag |
| R15 | 3 | `slow_copy_counts_as_idle` | `drivers` | A `COPY`'s wait for data is under the idle limit |
| R16 | 3 | `wide_claim_takes_lock` | `ledger` | A claim that was widened to a range ends a lease |
| R17 | 3 | `horizon_puts_write_in_doubt` | `ledger` | The result is read back from a view whose horizon has passed it |
| R18 | 3 | `refused_token_loses_transaction` | `ledger` | A token becomes the floor before it is checked |
| R19 | 3 | `repair_rewrites_for_ever` | `ledger` | A repair with no peer starts again every 250 ms |
| R22 | 3, new | `uuid_item_runs_whole` | `second` | A kept item is computed whole. See its file |
| R25 | 3 | `record_wait_charged_to_commit` | `promises2` | The wait for a read's record spends the next statement's limit |
| R26 | 3, new | `own_login_fails_review` | `strict` | A new connection that counts `daybook.reads` and then writes conflicts with its own records |

With no script yet:

- At `7cad225`, `daybook sim --seed 800375` missed the catch-up bound, with one replica and 15% loss. It has not been traced.
- `status --wait` exits with 0 while writes are refused for the clocks, and `status` warns of one clock only at 30 s.
- The fault checker lets any gap on a projection excuse all of its `synced` losses, whatever their time.
- The simulator's checks of entry times still allow 1% of the run's age.
