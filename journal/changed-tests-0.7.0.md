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

## Views, time zones and required cleanups

A second tester, also a model that wrote none of them, read these in their diffs. The diffs for views change no test beyond those that their builder listed.

| Change | Verdict |
|---|---|
| `spent_tries_decide_outcome` | As strict for the new rule. Only the plan without the index may be refused, with exactly one detail, and never in the control. It now also requires the right row |
| `bad_cast_under_policy_runs_on` | As strict. A timeout, or a `54000` for memory or disk, still fails it |
| `failed_keys_fail_soon` | A little looser. Its control has 100 rows, far below the limit, but accepts the refusal too. It should require `22P02` |
| `spent_tries_count_hidden_rows`, `spent_tries_quote_hidden_row` | A little looser. They catch every `54000`, so one for memory or disk now passes where it stopped the script. They should match the refusal's message |
| `failures.rs` in `query` | As strict. It matches the refusal's message, and every plan must still agree |
| `definitions.test` | Stricter. It expects the notice |
| `old_lookup_follows_path`, replaced by `old_definitions` in `cli` | Stricter. It requires exactly `23514` under three paths, where either of two kinds of error passed under one |
| `view_saved_in_other_zone_closes_past` | Stricter. The shown text must change nothing, and the former expectations stay for the first text. Read before it landed |
| The dump in `test_zones.py` | Stricter: it gains the forms that cannot name a zone. Read before it landed |
| `snapshot_pins_damaged_store`, `copy_fills_own_disk` | As strict as before cleanup had to pay. They make garbage, wait for the cleanup, and keep their disks' ratios. Their last wait, for room to come back, is a fixed five seconds |
| `tests/faults/backlog.py` | Stricter. The cleaned position must rise during the faults |
| `tests/faults/runner.py` | Stricter, but weaker than its message. It counts from 0, so one cleanup before the first fault passes a run of any length. It should require a rise, as `backlog.py` does. A run of under a minute is exempt |
| `cleanup-ran` in `tests/outside` | Stricter, with the same gap: one cleanup on one projection, at any time, passes. So it does not show that a read raced one |
| `store_fill`, `store_scale` | Stricter. Each fails if no cleanup comes. Read before they landed |

## Two binary forms, `readers()`, and the end of older mixed clusters

A third tester, a model that wrote none of them, read these in their diffs, and ran none.
Of the scripts that ran an old binary, it read the descriptions of the 12 deleted ones and the diffs of 12 others. It found no change that was not listed.

| Change | Verdict |
|---|---|
| `second_prepare_revives_stale` | As strict for the new rule. It now prepares where it ran, so the older statement is reached. It accepts any lost connection for the read, which a crash would give too. `two_forms_end_connection` is the rule's own test |
| `unrun_prepare_revives_stale` | As strict. The statement that it checks still runs, but for the control |
| `older_statement_saves_other_value`, `old_statement_still_saves_wrong_value` | **Looser.** The newer statement now ends the connection, so the older one is never run. They pass for any fault that only the older one would show. Prepare the newer one without running it, as the two above do |
| `pooled_clients_recover_after_alter` | As strict for the new rule: exactly `57P01` where two forms were told, and two more clients that must be served. Only one of its six clients still begins with a plain `DateStyle`, and it is never stale. So it no longer covers a stale client of that kind, such as JDBC |
| The four `.test` files, and `test_pooler.py` | As strict. They gain 13 notices, and a search of `PATH` |
| `old_fetch_error_hidden_in_past`, `receipt_of_omission_refuted`, replaced by `old_readers.rs` | Stricter for the new rule: the refusal, the list at the present, and forged receipts |
| `old_readers_receipt_refuted`, `stored.rs` | As strict. Each needs exactly the new outcome, and 0.6.0's stored answer is still compared |
| `pace.rs` | As strict for a role with a rate. Nothing now records that a role with none is not slowed, which became a limit |
| Ten of the 12 deleted scripts | Right to go, since each needs a release before 0.6.0 to run |
| `new_function_stops_old_writers`, `upgrade_changes_unlisted_answers`, deleted | **Looser.** Both promises hold beside 0.6.0 too. `stored_names_run_on_older_releases` tries views, but no default or check. Run both beside 0.6.0 |
| `old_view_same_text`, `old_load_repeats`, `first_claim_hides_loss`, `upgrade_needs_clocks` | As strict on their fixtures. The checks are the same |
| `mended_backup_fails_old_restore` | Stricter after the upgrade, and less its half beside 0.4.0 |
| `going_back_makes_gap`, `hole_waits_beside_old_replica`, `old_projection_refuses_pooled_stamp`, `pooled_person_swapped_in_upgrade`, `upgrade_unguards_pooled_argument`, `way_back_lacks_archive_key`, `stored_names_run_on_older_releases` | The same checks, beside 0.6.0. Most of their faults needed 0.5.0, so they now guard only against new ones |
| `test_full_stop.py`, replaced by `full_stop_rises_before_serving` | Three releases in place of one, but **looser** in three ways. No overlooked old node is shut out, and no write or restore follows the rise. And all three replicas start before one stops, though its description says that two start |
| `test_gate.py`, `test_rolling.py` | As strict for 0.6.0. The two deleted tests were of gates that are gone |
| `older_peers.rs` | Deleted with its mechanism. `sick_disks.rs` has its first two cases with pledges, and `old_disks.rs` the third |
| `network.rs` | As strict for version 3. But no test of that crate now expects the handshake's `TooOld`, which a node of 0.6.0 meets after the rise |
| `advice/tests.rs`, `sim.rs`, `runner.py`, `sick.py`, the backup's tests | As strict |

## Broken links, waiting batches, and the simulator's views

A fourth tester, a model that wrote none of them, read these in their diffs. It ran only `tests/outside`.
The simulator's wire protocol and its inputs of errors have their verdicts above.

| Change | Verdict |
|---|---|
| `leader-without-projections.txt`, `cut_leader_gives_way` | As strict for the new rule. Each still allows no election while no follower reaches more, and keeps its bounds. `follower-reaches-more` has the reversed case |
| `revocations.rs` | **A little looser.** Its 10 s now include the start of two nodes, so a wait that is short by that much passes. On a machine that takes 8 s to start them, so does one of 2 s. Also require most of 10 s from when the replica first leads |
| `old_work_by_hidden_keys` | As strict. It needs the same names, and now that the printed query works |
| `store_fill`, `store_scale` | Stricter, as above. Their new failures have never been run |
| `witnesses.rs` | As strict, with two more questions. `AS OF TIME 'now'` passes no barrier, so it still shows only what committed by itself |
| `sim.rs` | Stricter. Only seeds without SQL may miss a waiting batch, and three more endings are required |
| `waiting.rs`, `test_gate.py` | Only additions. A batch that waits is given 60 s, so only the unit test in `linger.rs` holds it to 10 s |
| `gap_covers_waiting_reads` | An addition. It also passes if no record was lost, as it would if its pattern for the rings matched no file. It should require a missing record |
| `tests/faults/runner.py` | Stricter, and the gap above is closed: the cleaned position must rise after the first 2 s. If no projection answers then, it still counts from 0 |
| `cleanup-ran` in `tests/outside` | Stricter in the same way, and it passed on a real run. A cleanup after the last fault still counts. `tamper.py` only sets the gauge to 0, so it would not notice the old rule's return |
| The simulator's views, policies, zones and parts | As strict for the older statements, but that a change of policy now explains a `40001` as any change of schema does. There are 13 themes of work where there were 8, so a seed draws each older one less often |
| The simulator's lookups of a policy | New, and **wider than the manual.** They may leave the snapshot once any table is reshaped or truncated. The manual allows that only for a table that is looked up |
| `40003` for a dropped index, in the simulator | Looser by one narrow cause, with cases that must not count. Read before it landed |

## After those reviews

The model that merged the work made these changes. No other has read them.

| Change | What it does |
|---|---|
| `spent_tries_count_hidden_rows`, `spent_tries_quote_hidden_row` and the control of `failed_keys_fail_soon` | They are narrowed as the review asks: only the `54000` for spent tries passes, and the control accepts none |
| Two new tests of `readers()` beyond the horizon, in `session` and `cli` | Looser. A feed from position 0 is now expected as `possible`, for [this reason](bugs/W245-feed-of-reused-name-omitted.md). One also requires that a later feed is never listed |
| `past_description_revives_stale` | It prepares the newer statement and no longer runs it, since that run ends the connection before the older one is reached |

## Sites, events and the straight path

A tester, a model that wrote none of these changes, read every change to an existing test or check from 848c446e to e55bbed4.
It read them, and ran none. Two are looser, one follows a weaker promise, and one sample is thinner.

| Change | Verdict |
|---|---|
| `UNREACHED` in `sim.rs` | **Looser.** The fixed seeds failed because they reach none of three new paths of a cut's base, and those are now excepted. No older path is. The simulator makes no cut, so those paths meet none of its faults |
| Five tests in `client_threads/need.rs` | **Looser** by one review, 100 ms, before writers get a thread. That follows a change of design. Three of them skip the first review where they could require that it moves nobody. One is also stricter: a load of 0.7 must move nobody, where it was 0.4 |
| `lookups_stay_in_the_snapshot_unless_their_table_is_newer`, replaced by three tests | Stricter on answers: twelve changes must leave the lookups in the snapshot, and none may move them. But six cases now require `40001` of a transaction that only reads. That **weakens P12**, and the manual says so. The old case of a `GRANT` on that table is gone, but the simulator still draws grants |
| The simulator's theme `Prepared` | No rule is looser, and five more counts are required. It takes one SQL seed in five, and all are drawn anew. The other themes keep their 200 seeds, and their 100 with old reads. On a trimmed log they have about 48 where they had 60, so that sample is **thinner** |
| The simulator's lookups of a policy | Stricter. The allowance for moved lookups, which the last review found too wide, is gone. A reader may still never get `40001` there, so the simulator does not try P12's new exception |
| `test_zones.py` | Stricter: no check or policy may be shown as NULL, and a check that is saved again must be shown the same. The test of a refused dump became one of a dump that is restored. One small loss: a check from the unnameable forms that can be rewritten after all is now compared in PostgreSQL only in its author's zone |
| `many_texts_revive_stale` | Stricter. It has six cases where it had one, allows only the end of the connection, and requires one client to be served. It no longer runs the older statement once beforehand |
| `open.txt` | Stricter by three scripts that must now pass. It gains the new script of [S96](bugs/S96-answer-outlasts-revoke.md), which may fail only with 1 row of 20 |
| `wire/tests/wire/lookups.rs` | It came and went with the lookups' shared wait, so no older test is lost |
| `company_certificate` | New in this range, and later given one more case |
| `refusals.test` | The refusal of `VALID UNTIL` went with the feature's arrival, and `role_limits.rs` tests that |
| `a_newer_format_is_refused_by_its_version` | As strict. Version 4 is now in use, so it tries 5 |
| `forks.rs` | As strict. An answer without entries fails the test |
| `comparison.rs`, `drill.py`, `Lockstep`, `tests/faults` | As strict. The new parameters default to the old behaviour, and `tests/faults/run` has one more run |
| The simulator's `trees.rs` | As strict. The tree gets the same two kinds of query as before |
| `scripts/benchmark number` | Not a test. It confirms a rate after a minute's lead-in at that rate, and fails if no minute meets the limits |
| The other edits | Only new arguments, constructors and visibility |

It also read the changes that come with [`daybook excuse`](excuse.md). [A second reading](excuse.md#a-second-reading) says why the looser one is still as strict as the promise.

| Change | Verdict |
|---|---|
| The simulator's `born_lost`, which lets a stream of records of reads end in a gap | **Looser**, in every run with witnesses. A replica that is doubled when the stream opens now counts as lost, and so do the later lives of a replaced process. The gap is still allowed only if no answer relied on that stream, so no answered read may lose its record. A needless gap could now pass in those cases |
| The models of the log and of the witnesses | As strict: no property or old budget changed. The log's model follows the code's new rule for an unconfirmed replica's answer, and the wrong form of that rule must be found |
| `witnessed_seeds_log_every_answered_read_once`, and the pinned seeds | As strict. Two new paths are left to the test of excuses, which requires each over five times. Ten seeds are added |
| The simulator's rule on excuses | New, and it judges every run: no term commits without a quorum or a recorded excuse |

## A second reading of changed checks

A tester, a model, that wrote none of them read these changes at `79847a9c`, against the manual and the promises. It built nothing, so it ran neither the simulator nor the Rust tests.

| Change | Was the old check wrong? | Is the new one as strict as the promise? | Verdict |
|---|---|---|---|
| Entry times | Yes | As strict as the manual | Keep |
| A repeat's expired lookups | **No, by P14** | As strict as the new sentence in the manual, but not as P14 | Keep only with a known issue |
| `40003` for an expired `AS OF` result | Yes | Slightly looser than the manual | Narrow it in three ways |
| Pinned seeds | Not a check | Yes | Keep |
| The check of excuses, moved | No | Slightly looser than before | Restore one assertion |
| `cuts.rs` | Yes | Yes, but one path is no longer run | Keep, and restore that path |
| `old_reads.rs` | Yes | Yes | Keep |

### Entry times (`check/clocks.rs`)
The manual allows 100 ms, or the best round trip to a clock if that is longer. P35 already notes that allowance. A reading that waited in a clog had such a round trip, and the old check counted only slow links.
The new allowance is the lesser of the simulator's measure and the leader's own figure. It covers only the leader's links, and lasts the manual's 5 s. So the system cannot raise its own limit beyond a delay that really happened.
A narrower form would need the simulator to time each ping, and would gain little.

### A repeat's expired lookups (`check/sql/{timeline,transcript}.rs`)
P14 withholds only rows that the role "may no longer read", and P182 adds a change of policy. P16 keeps ids wherever the horizon is. In the new case nothing has changed but the horizon.
So the old check found a real gap between the promise and the system, and the manual was then changed to fit the system. It is not among the agreed costs.

The gap is not new. On real processes of 0.6.0, a role inserted with `RETURNING` under a policy with a lookup. Its repeat got the row. After `advance_horizon`, the same repeat got `40003`, "this role may no longer read its result", though neither the policy nor its table had changed.
Refusing is the safe side, since a cleanup may have dropped a delete. Nothing is written twice, and the position is still given.

Keep the allowance, but list the case under P14 and in the known issues, and let the error say that the first try has expired. The real fix is to store a digest of the rows that were looked up, and then to delete the allowance.
The check's form is nearly the narrowest. It needs a clerk's repeat, a policy with lookups, and a horizon past the request's start. It could use the commit point at which the first try's `SELECT` was sent, in place of that start.
A repeat's `40003` was already allowed after any such expiry, for every role and query. The change newly allows only `42501`, and the `22023` that can follow it.

### `40003` for an expired result (`check/sql/refusals.rs`)
P29 forbids the result, and P7 forbids any error but `40003` once the write has committed. `docs/roles.md` says so, and the old check was wrong. P8's list of causes should gain this one.
The narrowest right form differs in three ways.

1. The manual says that a result is never withheld for a change that its own batch makes. The check uses `self.horizon`, which includes the batch's own `advance_horizon`. It should leave out a horizon that the request's own entry set.
2. The simulator's clocks drift by at most 0.5%, so the shortest hold is 995 ms, and not 950.
3. `request.written.is_some()` should also require that this try wrote it.

In one way it is too strict. The system goes by the oldest position that the result shows, so an `AS OF` history with an earlier start can rightly get `40003`. Use `oldest_named(step)` for `AS OF` steps, in place of `at`.

### Pinned seeds (`tests/sim.rs`)
Seeds were only added, as the comment there prescribes. `MOST_LEFT_OUT` is still 2, and no failing seed was dropped from the pinned ones.

### The check of excuses (`excuses/check.rs`)
The rule that a commit without a quorum needs an excuse in its term is the same as before.
But the log is now read only once an excuse has been given or a quorum is lacking. So in a seed with no excuse, an entry that "records an excuse that nobody gave" passes unseen, where the earlier form failed.
Read the log at every commit, or once more at the end of each run. Plant `excuse-not-recorded` again, since it has not been tried on this form.

### `cuts.rs` and `old_reads.rs`
Both tests assumed that the log stands still, which nothing promises: a batch of read records may commit at any moment. `verify --log` needs a copy that reaches as far as what it checks, so its refusal was right.
The new order is the projection, then the backup, then the archives. `signal` waits for the process to end, and `archived_position` covers every archive, so the order holds without relying on time. No assertion, limit or workload was removed.

`cuts.rs` now gives both restores `--position`. So no restore there takes a cut archive from its snapshot to its own end, which is what an operator would run.
The backup needs no position, since it ends at `saved`. For `two`, the narrowest form is to restore without one and verify against `two` itself, beside the present restore that is verified against `three`.

Afterwards the three narrowings of `40003` were made, and the check of excuses reads the log at every commit again. The path that `cuts.rs` lost has not been put back.

## A third reading of changed checks

A tester, a model, that wrote none of them read every check that changed after `4c016af4`, and two earlier changes. It judged them against the manual and the promises.
It built nothing, so it ran neither the simulator nor the Rust tests. No change hides a loss or a wrong answer. Three are wider than they need be, and one script has lost a case.

| Change | Was the old check wrong? | Is the new one as strict as the promise? | Narrowest form |
|---|---|---|---|
| `read-log-refusals`, changed after a failed run | Yes | As strict as P87, but **wider than its cause** | [Below](#a-withheld-results-refusal-check_evidencepy) |
| `may_be_damaged` in `tests/faults` | Too loose | Stricter. It allows a subset of what it did | A file that is damaged twice is repaired once, so its allowance lasts until a rebuild. Count by file |
| `_was_mending` in `tests/outside` | Too loose | Stricter. The old rule must hold too | It passes when a sample of damage is missing. Require one, unless the process ended |
| The faults `excuse` and `excuse-cut-off` | Not a check | Additions | Both accept a torn write, so only `excuses.rs` would notice a needless refusal |
| `tamper.py`, `test_checker.py`, `cleanups.py` | No | Additions, and one function that moved | Keep |
| `ruin`, and nine scenarios at the newest version | No | The same fault at version 7, and nine more runs | At 8 it restarts the node, so they do not show a running store that gives up |
| `test_hidden_rows.py` | It passed on no rows | Stricter | Keep |
| `cuts.rs` | It had lost a path | Stricter, as the last reading asked | Keep |
| `excuses.rs`, `expired.rs`, `forks.rs`, `certificates.rs`, `read_log.rs`, `monitored.rs`, `passing_failures.rs`, `unseen-error-is-no-conflict.txt` | No | Additions | `monitored.rs` has no marker that is a keyword, and so missed `'O'Day` |
| The list of promises | Not a check | P53 keeps its words. P288 gains an exception that the manual has | Keep |
| The simulator: the horizon binds a result by its first row | Yes, by P28 | Yes. A `REVOKE` still binds by the last row | Keep |
| The simulator: `is_withheld_late` | Yes, by P290 and P182 | **A little wider.** It takes any error that the tables give, where the manual names those that may quote a row | Name the codes, and time the second from the statement and not from its message |
| The simulator: `has_lapsed` | Yes, by P7 and P290 | Yes. It needs this try's commit, rows, and a table that the step reads | Time it from the statement too |
| The simulator: a policy includes its author's zone | Yes. The manual says that a policy works in that zone | Yes, by P182 | Keep |
| The simulator: `quoted`, and `ROLLBACK TO` after an error | Too loose | Stricter | Keep |
| The simulator's ambush, late Syncs and stacked savepoints | Not a check | Additions, but for one program | The write that goes on from `YD002` now always shows rows first. Draw it both ways |
| `check/sql/answers.rs`, from `2a949e50` to `4c016af4` | It did not judge held results, or values in errors | Stricter, but its new rule is **wider than P290** | [Below](#held-results-checksqlanswersrs) |
| `lock_lease="2s"` in 18 scripts | Yes, for a default of 30 s | As strict. It is the lease that they had, and no limit or assertion moved | Keep |
| The same in `idle_locks_stall_leader` | Yes | **It has lost a case.** Only the administrator gets the setting, and its holder is a clerk, whose locks no longer expire during its wait | Set the clerk's lease. It passed once in that form |
| `LEASE_SECONDS` in `tests/faults/timing.py`, unchanged | Now **weaker than P19** | It judges only lockers that took under 1.9 s | Raise it to just under 30 s, with a run to show that it holds |

No script shows that the default lease lasts 30 s. On real processes, a waiter got the row after 30.1 s, and the holder got `40001`.

### A withheld result's refusal (`check_evidence.py`)
P87 promises that every refusal is recorded, and not that the record has a text. The old check looked for the refusal by its text, so it reported a record as missing that was there.
The tester staged the case on real processes, with an `AS OF` query whose Sync was held back while the horizon passed it. The client got `YD002` and no row.
The read log had one read with the text and the position, and one refusal of that session with `YD002` and no text. So nothing is lost, and the manual's new sentence weakens no promise.
It has one cost. If a session has several reads under way, the records do not say which was withheld, so an auditor must count all of them as seen.

The new check takes each such refusal only once. But it accepts any `YD002` that has one read record, so a query that fails at once and loses its refusal's text would now pass.
The narrowest form also requires that the request was an `AS OF` read which took at least 995 ms, and that the read's record has its role and projection. The refusal's entry must not be before the read's.

### Held results (`check/sql/answers.rs`)
No older assertion was removed. Work in parts has a check of its own in place of the one for a transaction that wrote nothing.
The new rule for held results skips every transaction that alters a table, and so excuses it from other sessions' revokes too. P290 excuses only its own batch's changes.
It also skips the horizon for a history that names its start. The narrowest form leaves out only the positions that the request itself wrote, and goes by `oldest_named`.

### What was done about the checks in Python

| Check | Change | Why it is as strict |
|---|---|---|
| `read-log-refusals` | A refusal without a text counts only for an `AS OF` read that took at least 995 ms, and whose one record has its role and projection | It accepts a subset of what it did. `tamper.py` has two more cases: a quick read, and one without `AS OF`. The order of the two records' entries is still not checked |
| `idle_locks_stall_leader` | The clerk has a lease of 2 s | Its locks expire during the wait again. No limit or assertion moved |
| `LEASE_SECONDS` in `tests/faults/timing.py` | It stays at 1.9 s, and is now named `BRIEF_LOCKER_SECONDS` | It judges the same lockers as before, so it is **still weaker than P19** |
| `monitored.rs` | A marker that is a keyword, and four more misquotings | Additions. The same seed now draws other statements, and the old markers are still looked for |

The 1.9 s was not raised, because the rule could then fail by chance. A transaction also loses its locks when the leader has not heard from its projection for a second, which a crowded machine can cause with no fault.
The error does not say which of the two happened, and the lockers that take over 1.9 s are the likeliest to have met such a stall. No run with the higher limit was made.

## The last changes, as they landed

A tester, a model, that wrote none of them read every check that changed after `00f9ceff`, up to `6096499e`. It ran none of them. No change hides a loss or a wrong answer.
The third reading saw some before they landed, and these rows judge their final forms. Every test that this page names exists, or is listed as deleted, replaced or renamed.

| Change | Was the old check wrong? | Is the new one as strict as the promise? | Narrowest form |
|---|---|---|---|
| `is_withheld_late` | Yes, by P290 | Yes. It now takes only a broken constraint or a bad cast, and its unit tests have the cases that must not count | The second is still timed from the message, so a late statement of a slow batch is excused too |
| `is_withheld_late`, for an altered policy, changed after a seed failed (`6096499e`) | In part. P182 likens a change of policy to a `REVOKE` | **Wider than the manual.** A held error may now become `42501` after a change to the policy of an unrelated table. That withholds more, and never shows more | The manual should say that any lost right withholds such an error. The system asks that only for a write's error, while the check also takes a `SELECT`'s, here and for a `REVOKE`. Take only writes, and add a unit test |
| `has_lapsed`, and a policy's zone, in `b4c14333` | Yes | As the third reading says | Keep |
| A held result is judged by its last row, and not by its tag | Yes. The manual checks a long result before each batch of rows | Yes. An answer with no rows is still judged by its tag, and the rows of `COPY` now count | Keep |
| Held results of a transaction that alters a table | Too loose | Stricter. The exemption is gone | Keep |
| Held results of a history with a start | Too loose | Stricter, and as the manual, which names the `AS OF` position. A horizon that passes only the start is not judged | Keep |
| `has_lapsed` for a request that committed only its id's outcome | Yes, by P7 | **A little wider.** It also takes an outcome that is a stored failure, where nothing was written | Leave out a try that `has_failed` |
| `has_lapsed` for a count, in a transaction with a cursor | Yes, by P7 and P8 | **A little wider.** Any cursor in the try will do, and any step. It still needs this try's commit, 995 ms, and a lost privilege or an altered policy for that step | Require a write whose count a cursor has made final. Neither case has a unit test |
| The write that goes on from `YD002` | Not a check | It is drawn both ways again, as the third reading asked. Those seeds draw other numbers | Keep |
| `_was_withheld`, and its two cases in `tamper.py` | Too loose | Stricter. It accepts a subset of what it did | Keep |
| `BRIEF_LOCKER_SECONDS` | No | Only a new name, so still **weaker than P19** | As above |
| `idle_locks_stall_leader` | It had lost a case | Stricter | Keep |
| `monitored.rs`, `company.rs`, `catalogs.rs`, `waiting.rs`, `runtimes.rs`, `spares.rs`, `need.rs`, `overload.rs`, `awake.rs`, and the store's `cleanup.rs` | No | Additions | Keep |

## A cache's script that failed in CI

The CI run of `b28e1a75` failed one of its 1,087 scripts, `caches/blip_uses_up_caches_doubt`. After the snapshot was spoiled, its second `assert scan() == "YD003"` got an answer.
The change's author then counted about 800 `peer_fetches` in such a scan. In 6 of 9 trials, `proj2` and `proj3` held a run file identical to the publisher's, and exactly those trials failed, on 0.7.0 and on an earlier build alike.
A tester, a model, that did not write the change read it and the cache's code, and made the runs below on the release build of 0.7.0.

| Change | Was the old check wrong? | Is the new one as strict as the promise? | Narrowest form |
|---|---|---|---|
| `blip_uses_up_caches_doubt`, `6edb4005`: the peers are paused for the scan that meets the damage, and the cache must then rest on a later snapshot | Yes. It took for granted that only the dead publisher had the file. A file is named by its contents, and a cache may fetch it from any peer and checks what comes. No promise requires an error there | Stricter. Both `YD003` assertions, the workload and the 30 s are kept. An answer alone no longer passes, which matters because a resumed peer could give one with no repair | Keep. Like the old one, it does not compare the scan's rows |

| Run | Result |
|---|---|
| The new script, and with `CONTROL=1` | Both passed, once each |
| The old script's scan, with the run files compared, three times | Twice both peers had the publisher's file, and the scan was answered. Once only `proj3` had it, and the scan got `YD003`, so a cache need not find the one peer that has a file |
| The new script, with the run files compared, three times | All passed, once with both peers holding the file and twice with neither |
| The new script, printing the second error | It names the archive's piece as "damaged or cut short", so it is the damage and not the paused peers. The snapshot then moved from position 22 to 37 |
| The same faults with no scan, so that the cache reports nothing | After 35 s the snapshot was still at position 27. So nothing but the cache's report satisfies the new condition in time |

A cache that never reports the damage, as in [H48](bugs/H48-cache-does-not-come-back.md), would therefore fail the script. That follows from the last run and from `ask_for_successor`. No build with that bug was run.
[The manual](../docs/caches.md#reading) shared the script's mistake, since it said that a projection which wrote its own files has none of the snapshot's. It is corrected.
