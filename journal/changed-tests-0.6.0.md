# Review of the tests changed since 0.5.0

A model that wrote none of them reviewed every change to an existing test, checker, rig or scenario, from 7dd75af to 2992496f. It built nothing, so the verdicts come from reading.
Scripts marked * were also run: each still shows its bug on 0.5.0, and its control passes.

## Looser

| Change | What now passes | Narrowest fix |
|---|---|---|
| Entry times, for seed 370, 67bc4f7e | Once links have been slow, an error of up to 300 ms for the rest of the run. The promise allows only the round trip of the time | Count a delay while it lasts and 5 s more, if the leader's majority needs that link |
| Unreached paths, 6b1e2f66 | 20 at seed 600, not 8, since up to 3,000 seeds run. Naming them is stricter | Count at seed 600, and give seldom paths a scenario |
| A lost savepoint command, 24aa2ae9 | With no fault, any transient error that takes one excuses the next `40001` | Require a fault, a cancel or a writer |
| Column names in a `40001`, 3082278f | A `40001` after `SELECT *` of one table, when only another was redefined. This is still stricter than 0.5.0 | Test only the table that the step names |

Two more were looser, and 93d08083 mended both:

- 8f77253b excused `40003` for a repeat that began long after its id's outcome. The try must now have begun before it. `docs/guarantees.md` still omits this cause of `40003`.
- d1b6837b deleted `unreadable_part_stops_archive`, whose successor never verifies the archive. It is back, unchanged.

## The rest

| Change | Verdict |
|---|---|
| The simulator's caches, fetches, forks, witnesses, gaps, lost writes, `40001`, `YD004`, revocations and `long-proposal-goes-ahead` | Stricter |
| `tests/outside`, the plain listing in `tests/faults`, and `runner.py` | Stricter |
| `check_empty_replica_counts` leaves out a replica that is cut off for good | As strict. The test was wrong |
| Three seeds became scripts on real nodes*, e35f6126 | As strict |
| `reader_gets_40001` and `old_true_retry_with_serial_refused` accept the right answer too | As strict. Two open scripts* demand it |
| `mount_lost_at_write`*, `reload_hides_lost_lock`*, `pooled_dump_is_silently_partial`*, `trimmed_log_serves_fork` | As strict. The other 131 scripts that have an original keep its logic |
| Archive tests that rotate the key, pass `--start-again`, wait for a metric or pass over the `If-Match` probe | As strict |
| Three imports are refused, and must load exactly with an option, 1177c5e3 | As strict |
| Random layouts gain blank names and sparse rows. A title with the very bytes of such a row may now be refused | Stricter |
| Refused logins, f9eacdd0; the store that is set aside; `stored_names_keep_objects`; `index_hides_error_in_grouping` | As strict |
| Ports in `rig.py`, `links.py`, the console's shared functions, and cases added to other tests | As strict, or stricter |

## Rules of 0.5.0's review that are not applied, or only in part

| Rule | What is left |
|---|---|
| Small disks | `disk_barely_fits_copy` is not in `open.txt` |
| Root, `timed.txt`, a clone without history | `--all` fails on a skip, and a comment in `scripts/release` asks for it. Nothing enforces that |
| Witnesses | They are judged only when healing leaves no replica broken |
| A needless `40001` | Any granted lock excuses it, lost or not. So do unfetched rows, and any change of schema (R93) |
| Lost savepoint command | A reader's is still excused (K60), and has an open scenario |
| False gaps | One loss excuses every later gap of its kind on that projection |
| Timed scripts | No test reaches the guard in `delete_leftovers` |

## Changed after that review

Another model read the changes from 2992496f to 986f03c0.

| Change | Verdict |
|---|---|
| Entry times, [narrowed](strict-checks-simulator.md) | Still looser than 0.5.0's check, but no looser than the promise, which allows a round trip |
| A lost savepoint command, narrowed | Still looser: a cancelled reader's `40001` passes (K60) |
| Column names in a `40001` | Still looser. It has since been narrowed to the table that the step names |
| b9c0355c; `an_uploader_waits_longer_for_each_other_that_is_at_work` | Stricter; as strict |
| Three patterns in `open.txt` allow `40003` | Looser. Two have been put back. `slow_lockers_fill_the_queue` gave both codes for its one bug, so it keeps both, though it does not time the `40003` |
| W188's fix was taken out | That deleted the fix's own test, and reopened `error_by_replica_in_subquery` and `view_error_tells_hidden_row` |

## From 986f03c0 to 7888f71b

A model that wrote none of these changes read them, and compared new scripts with their finders' originals. It built nothing.
Scripts marked * were also run: each still shows its bug on 986f03c0.

### Looser

| Change | What now passes | Narrowest fix |
|---|---|---|
| `second_prepare_revives_stale` and `set_date_style_drops_mark` are in `open.txt` | 60 saved as 0. Both pass on 986f03c0, so W187's fix caused them | Fix them |
| `pool_connect_query_loses_person` | `55000` for a setup that worked in 0.5.0 | Keep the finder's form as an open script |
| `way_back_lacks_archive_key`* | The new `archive set` refuses, and 0.5.0's is used (R101) | The same |
| `upgrade_changes_unlisted_answers`*, 0557126d | Two releases answer two queries differently at one position, if the changelog says so. Accepting no refusal is stricter | An open script for those two, or amend P141 |
| `schema_changes.rs`, bd6727b7 | `0A000` for 1.5 against a past integer, where the right answer was required | An open script that asks for the answer |
| A false receipt of 0.4.0, 262b2e42 | It still fails, but the message says that a correction may be why | Name only corrections that can apply |
| `hung_writes_fill_memory`* | It counts drafts and measures no memory, so a leak that leaves no draft passes | Bound the memory too |
| `sharing.py` | It imitates a newer PgBouncer with one connection. The finder ran the real one, with up to 20 | Use the real one when it is present |
| Cases moved to `old_check_spells_no_name`, deab6a94 | Any error, not only `0A000` or `42704`. The check on `name::regtype` is gone | Require those codes, and put it back |
| The pattern of `quoting_error_still_hides_reader` | All three roles, though only one shows the bug | Begin it with `by_syntax` |
| Part of H42's fix was taken out, e1ca2a8d | That deleted the fix's own test, and reopened `reboot_beside_unopenable_file` | Fix it |

### The rest

| Change | Verdict |
|---|---|
| `stuck_uploaders_hold_off_healthy`*, `cut_short_unique_index_stays`*, `retired_key_comes_back`*, `fetch_error_hides_reader`*, and the pattern of `slow_projection_holds_busy_row` | Stricter |
| `tests/upgrade`, `test_pooler.py`, the simulator's gaps and `40001`, a lone replica's file faults, and cases added to other tests | Stricter |
| `batch_loses_local_reason`*, `odbc_autocommit_reads_stale`*, `versions.rs`, `mended.rs`, `schemas.txt`, and the lost key in `archives.rs` | As strict. Each demands the new behaviour exactly |
| `power-cut-spares-synced-reads` allows the one gap that a power cut owes. A recovered store may give an I/O error once its simulated disk has crashed | As strict. The tests were wrong |
| `turns.rs` replaces `an_uploader_waits_longer_for_each_other_that_is_at_work` | As strict. That test demanded W206. A new case allows 14 s of lag, against a goal of 10 |
| `bad_inode_blocks_restore`* and `stale_plan_refused_after_bind`* imitate the fault and the driver | As strict |
| Quick backups in `damage.rs` and `mending_stalls_both_archives`; a piece spoiled at its own size, 8c882375 | As strict. New tests cover whole runs and cut pieces |
| Controls, version numbers, and how two scripts measure the log | As strict |
| `timed.txt` gains only new scripts | As strict. A fixed one runs only with `--all`, as five older ones now do |

### Promises that got weaker, or gained a caveat

| Where | What changed |
|---|---|
| `formats.md`, P141 | An older receipt passes by 0.5.0's rules for policies. Listed corrections apply during an upgrade, though P141 promises the old answers or a refusal |
| `clients.md` | An argument that does not fit a past type gets `0A000`, and a float is rounded. psqlODBC's connection ends. `connect_query` cannot give a person |
| `retries.md`, `row-security.md` | A local reason or person in a batch gets `25P01`. More repeats have their rows withheld |
| `schema.md` | Checks, defaults and policies cannot convert names and OIDs |
| `sql.md`, `limits.md` | Stronger on the whole, but a plan may decide whose error is given, and past 20 million tries whether there is one |
| `bulk-work.md` | With no primary key, a row that is inserted meanwhile may or may not be taken. There are two more causes of `22023` |
| `read-log.md` | A new marker folder after a kill leaves a gap |
| `backup.md`, `archive.md` | Only `--quick` takes a fraction of a second. An upload under way delays the hand-over by 6 s, or a join by twice the last one's time |
| `files.md` | More titles are refused, and so are some dumps that an older release began |
| `operations.md` and other guides | S54 is closed by advice on passwords, since psql's arguments are not Daybook's |
| Known issues in place of a fix | New: W209, W223, S70, S74, R101, R104, R105, R107, R109 and R110. `clients.md` still says that postgres.js prepares again, against R109 |

Since then, the pattern of `quoting_error_still_hides_reader` and the line on postgres.js are mended. The other looser rows stand. R91's fix was taken out, which reopened its script.

## From 7888f71b to ae1ad1e2

A model that wrote none of these changes read them, and compared new scripts with the originals of the last seven testers. It built nothing, and ran only the script marked *.
Other new scripts had no original at hand. Those up to 1bf1571c were compared with their first commit.

### Looser

| Change | What now passes | Narrowest fix |
|---|---|---|
| `is_shed_after_outcome` in `tests/faults` | An early `40003` in place of `57P01`, beside any fault, though P8 forbids it. It was widened from storms to all runs after one failed | Done: [H47](bugs/H47-waits-pass-their-limit.md) is fixed, and the excuse is gone |
| `met_stalled_disk`, 3144fe34 | In storms, a `synced` role's `YD003` at once, from a stall of its disk until healing, even with the log in reach | Require that the wait limit ran out and the log was away |
| The simulator's `40001` after a cancelled long result, 6e4c21a9 | Any write to its table excuses it, even if no row had left | Record whether rows left, and require that |
| The simulator's `40001` after a `diff()`, 6e4c21a9 | Any change of the table's columns excuses it. The seed showed only a swap of names | Count only another table, or a column that the diff reads |
| `full_log_trims_after_outage`, new here | Its finder's three replicas became one. Its disk grew from 100 to 400 MiB, where the manual asks for 300 | Three replicas, on 320 MiB |
| `a_slow_disk_stays_confirmed...`, `a_disk_that_is_only_slow...` and the case in `old_disks.rs`, bb8e9a67 | They were rewritten for pledges. 52a6ba23 put making way back for peers of 0.5.0, and they no longer reach its guards | Run the old forms with pledges dropped |
| `enum_column_cannot_become_text` is deleted, bd9df737 | `0A000`. `schema.md` was changed to fit, which the journal says its finder allowed | Put it back under Limits |
| `old_ring_leaves_no_gap` and `reboot_beside_unopenable_file` moved to Limits | Nothing more, but they no longer count as bugs | Note both limits in `promises.md` |

### The rest

| Change | Verdict |
|---|---|
| `hung_writes_fill_memory`, `old_check_spells_no_name`, `way_back_lacks_archive_key` | Stricter. They mend three looser rows of the last review |
| `pooled_clients_recover_after_alter`, 991956ab | As strict. The two stale statements must still be refused, and the third must now be right |
| The simulator excuses no reader's `40001` at a savepoint, and fewer changes of schema. Two `open-` scenarios must pass | Stricter |
| Storms, a node's panic in `runner.py`, `large_entry_on_slow_disks`, `diff_refused_for_later_change`, `write_fails_for_unused_column`, `turns.rs`, and cases added to other tests | Stricter |
| The log's model has five replicas, pledges and lost votes | Stricter. The old bounds and mistakes stay, and states that differ only in ids now count once. The largest new case is ignored by default |
| The shadow reads a speculated commit's rebased rows from its entry | As strict. The test was wrong. It skips such a commit if the entry is not yet applied, as it does a merged one |
| The simulator empties no third replica beside a paused one | As strict. The test was wrong |
| A fetch that failed with cause explains a `YD003` in SQL seeds | As strict for the old seeds, which have no caches. In the new ones it also excuses `57P03`, needlessly |
| 20 pinned seeds for seldom paths | As strict. The test's own rule asks for them, and the old seeds stay |
| `repair_sweeps_live_tables` lets the log return first | As strict. It still requires a stall inside the replay |
| `large_view_fails_on_hidden_row`* gave way to a script with other data and another join order, c79d3dc0 | As strict. The original passes on 25b99794 |
| `reboot_beside_unopenable_vote` is split off; `start_replays_everything`, `projection_clock_decides`, one control, and the simulator's request loop | As strict |
| The other scripts that have an original | As strict. Only `pg_dump_always_fails` was not taken in, and other scripts run pg_dump |
| Fixes of H49, S81 and part of R87 were taken out | As strict as 7888f71b. That deleted the test of H49's fix, and put the old patterns back |
| `timed.txt` gains only new scripts | As strict. Twelve older ones that are fixed now run only with `--all` |

### Promises that got weaker, or gained a caveat

| Where | What changed |
|---|---|
| `README.md` | What is trimmed needs an archive and its key. Backups are encrypted only from 0.5.0 on. Three reboots stop reads too |
| `guarantees.md` | `40003` also follows the commit of a part, or of an index's first entry |
| `schema.md`, `sql.md` | An enum cannot become `TEXT`. Only a query's clauses are never ignored |
| `clients.md` | psqlODBC's `commit()` and asyncpg's `executemany` can report a false success. More errors end psqlODBC's connection. Behind PgBouncer, keep one statement of each text, and an older one gives `0A000` |
| `retries.md` | Under some views any lost privilege withholds a repeat's rows, and past the horizon that needs a superuser |
| `bulk-work.md` | A large write may end an overdue lock. One more case is not mended |
| `read-log.md` | An error with no room ends its connection with no record, against P87. Pacing begins at 128 bytes |
| `reports.md`, `limits.md`, `architecture.md` | Reports take more than spare time, and in a crowd begin at 2,000 rows. A role gets less query memory. A login may wait 7 s, not 3 |
| `failover.md` | A projection may keep its clients while 5 s stale, or more. A handover may wait 6 s. A slow projection holds a row for its own round trips |
| `archive.md` | Rotation leaves the key of backups alone. A stand-in may wait three times its own upload. "No projection can hold off a better one" omits W206 |
| `caches.md`, `trimming.md` | A full cache may start again. Sealing takes 64 MiB more |
| `roles.md`, `row-security.md` | 0.3.0 recorded some passwords. Some views are read whole. A dropped table's policies take room until the horizon passes |
| `formats.md`, `threat-model.md` | Corrections and `_op = 'initial'` hold at every position. `checkpoint.key` can forge a backup |
| `operations.md`, and Limits | After a power cut, the fifth replica must also open its newest segment. S50's missing record is now a limit |
| Known issues in place of a fix | New or back: S78, S81, S86, H60, H63 and R91. W206 is worse, at 58 s. H42, H43, R87 and R88 name new cases |
| R87 | A report under a request id now gets several records, against P179. A fix in this range caused that |

Since then, `met_stalled_disk` needs the wait limit to have run out, the enum's script is back, and `archive.md` names W206. The other looser rows stand.
After a failed run, and with no review, the pattern of `slow_lockers_fail_near_writers` came to allow `40003`, which a writer also gets at its wait limit.

## The looser rows, afterwards

The model that made these changes wrote this table, so it is no review.

| Row | Now |
|---|---|
| `met_stalled_disk` | It excuses nothing if a later write went through that projection in time |
| A `40001` after a cancelled long result | Rows must have left |
| A `40001` after a `diff()` | The name must have meant another table, or the columns have changed both since and within its span |
| `full_log_trims_after_outage` | Three replicas on 320 MiB. It passes |
| The three tests of making way | Their old forms run without pledges, in `older_peers.rs`. They pass |
| `connect_query`, 1.5 for a past integer, and corrections during an upgrade | Open scripts: `pool_connect_query_is_refused`, `past_integer_refuses_fraction` and `correction_precedes_version` |
| A false receipt of 0.4.0 | It stands. To name only the corrections that apply, the verifier would need the old answer, which is what it lacks |
| `sharing.py` | It stands. Neither Debian 12 nor conda-forge has PgBouncer 1.21, and a path that never runs would prove nothing |

Two of the simulator's checks were wrong, and now allow more. A `YD002` for a named position may take a savepoint with it, as one for the snapshot could (seed 2064492688540693).
An answer that is replayed at a later position is judged by the privileges up to there, since its names may mean other tables (seed 2064492688540397).

## From ae1ad1e2 to a7891c57

A model that wrote none of these changes read them, and compared new scripts with the originals of the last eight testers. It built and ran nothing.

### Looser

| Change | What now passes | Narrowest fix |
|---|---|---|
| S78's fix was partly taken out, 28a3f864 | Nothing yet: `bad_row_opens_itself` and `bad_lookup_row_opens_view` should fail, but are not in `open.txt`. Nor is `parts_take_moved_key_twice`. The known issues lack S78, and two lines of the changelog still say that it is fixed | List all three and S78, and mend those lines |
| The simulator's `YD003` at a `FETCH`, 171d0f05 | An early one, after any failed fetch on that cache since `DECLARE`, even another session's, and long after healing. `caches.md` does not say that the error can come later | Require that this cursor's own read failed, and say so there |
| `oids_wrap` and `session_memory` get 1,200 s on any build, and five others on a debug build | Four times as long. No bound inside a script changed, but those two have none | Bound each step of those two |
| `let_reads_go` in `old_reads.rs`, 58b9f031 | `make_blocks` may stop early for any reason, since it is called until the log stops growing. The cause was only read from the code | Call it again only after an entry was in doubt |
| An early `40003` beside failing syncs, in the new faults only | It now needs a projection that is `failed` or down. But P8 and `guarantees.md` do not name that cause | Name it there |
| `each_release_is_trimmed` begins again if 0.5.0 does not trim | One stall of 0.5.0. This build is judged as before, but the stall is not traced, so it may have it too | Trace it, or list it as a lead |
| Scripts that make a btrfs are skipped if `/proc/filesystems` lacks it, 4670fcfa | Their bugs, in CI, also where the module is only not loaded. `--all` still refuses a skip | Try to load it first |
| Finds with no script here: `writer_that_reads_view_starves`, `leader_damaged_at_peers_floor` and `spoiled_small_part_is_skipped` | Those bugs, or their return | Take them in |

These were looser, and were mended within the range:

| What passed | Now |
|---|---|
| A running replica's end on a full marker, in storms | The rig spares the marker, and the excuse is gone |
| `40003` however early, in the patterns of `slow_lockers_fail_near_writers`, `slow_projection_holds_busy_row` and `handover_beside_entries_of_2mb` | An early one has another name, and fails. At the wait limit it is the same bug |
| `old_fetch_error_hides_reader` waits for version 7, so an earlier position still omits that reader | An open script and S49 have that case |
| The simulator's `40001` after any statement that named an expired position | It needs a lost savepoint command, and a statement that was not refused. The old check was wrong for that |
| Any end of a node whose syncs fail, or that is being replaced | Its own output must give that cause |
| 450 ms beside any three wrong clocks | 125 ms beyond their median |
| `index_build_outlives_revoke` allowed later entries, which its finder did not | It counts them always |
| Three finds had no script | They have |

### The rest

| Change | Verdict |
|---|---|
| `a_founding_that_stops_at_the_bundles_can_run_again` | As strict. It demanded R91, the loss of a link. It now also requires that the link stays |
| `an_error_that_finds_no_room_...` | As strict. It demanded no record, against P87. It now requires exactly one, of under 128 bytes |
| `second_prepare_revives_stale` | Stricter. Its checks changed only their order, and its pattern no longer allows 60 saved as 0. `older_statement_saves_other_value` has the old order |
| The simulator's privileges at a later position | As strict. The check was wrong, and each answer is still judged as before when it comes |
| The simulator tells two denials of one join apart, 5a042f86, and reboots a blank replica before it empties it again, 0bcc572e | As strict. The checks were wrong |
| The simulator's `40001` after a `diff()` or a cancel, `met_stalled_disk`, the end of `is_shed_after_outcome` as an excuse, `full_log_trims_after_outage` and `older_peers.rs` | Stricter. They mend six looser rows of the last review |
| `failed` and `57P03` beside failing syncs | As strict. Both must quote the I/O error, and `operations.md` promises that state |
| Storms heal until their commands end; `tests/faults/run`, `scripts/release`, `record-cluster`, P3, P12 and P56, and cases added to other tests | Stricter |
| `a_bulk_write_gets_its_turn...` runs on a virtual clock | As strict. Its load and limits stay |
| `identity_leaves_the_queue`, `test_types.py`, the ports of stored clusters, and joins in `turns.rs`, `world.rs` and the simulator | As strict |
| The control of `write_fails_for_unused_column` expects no error | As strict. The control was wrong |
| R107's fix was taken out, 26bb6a5e | As strict as ae1ad1e2. That deleted two scripts of that fix |
| The other scripts that have an original | As strict. One case of `old_statement_still_saves_wrong_value` became the open `unrun_prepare_revives_stale` |
| `timed.txt` gains only new scripts | As strict. Those that are fixed run only with `--all`, which a release now needs |

### Promises that got weaker, or gained a caveat

| Where | What changed |
|---|---|
| `archive.md`, `backup.md` | After a rotation a backup needs `archive.key` too, and is lost with it. A machine without that file adds under the retired key. A stand-in also waits for those before it in line, and reads a part first. The status can lag by seconds |
| `snapshots.md` | A full archive may lose the older of the two snapshots that its own log names (P160). The seeded tests refused that, and never fill an archive |
| `roles.md` | A view's `IN (SELECT ...)` that can fail is run whole for a role that may not read its tables, and one bad row there fails its lookups |
| `clients.md` | A doubtful binary argument ends its connection, even a right client's. PgBouncer can pass on a label until version 7. Prisma loses a connection at each failed `COMMIT` |
| `transactions.md` | A large write's last pass holds up writers |
| `failover.md` | The holders of a lost leader's locks get `40001` |
| `reports.md`, `settings.md` | Writes share the cores with reports. A report's queue and the pacing of records do not count toward the wait limit |
| `bulk-work.md` | Under an added key, work in parts can take a key twice after `TRUNCATE`, past the horizon, or if a row is updated to it |
| `retries.md`, `read-log.md` | More repeats of 0.5.0's requests have their rows withheld. Its refusals with no statement are `possible` for every record |
| `commands.md`, `console.md`, `history.md`, `pg-dump.md` | A load balancer hides a frozen projection. Records lists no grant of single columns. A dropped enum comes as `TEXT`. PostgreSQL refuses a foreign key on a domain over an enum |
| Limits | R94, and answers that differ during an upgrade, against P141, no longer count as bugs |
| Known issues in place of a fix | New: S91, H67, H68, R120, R121, R124, R125 and R128. S49, S50, S81, H47, R83, R91, W187 and W209 name new cases. The README's list follows them |

## After that review

The model that made these changes wrote this table.

| Change | Why |
|---|---|
| `each_release_is_trimmed` writes until one limit both keeps each newest segment and trims on every replica | It failed in two loaded runs of CI. I first blamed 0.5.0, and began a new cluster once, which failed again. The status then showed that some replica had trimmed. The script took its limit from the largest segment of any replica, which can exceed all of another's. The retry is gone |
| `restart_forgets_revocation` waits for its projection to serve | It connected during recovery, once |
| `damaged_leader_keeps_empty_replica_out` and `leader_damaged_at_peers_floor` choose their replicas by their floors | The first assumed an order, and broke once |
| `spoiled_small_part_is_skipped` stops waiting once the part is joined | Its finder's slept 60 s. The restore still judges it |
| `policy_on_view_hides_good_rows` has two more views | One showed [W232](bugs/W232-policy-on-view-hides-good-rows.md) |
| `machine.py` takes the new argument of `mark` | The types demanded it |

The review's first and last rows are mended: S78 is listed, and the three scripts are in. `guarantees.md` now names a projection that fails. Its other looser rows stand.

Another model then read these. It found them as strict, but `each_release_is_trimmed` now seldom meets segments that a lag has enlarged. Three scripts are expected to fail again: two of S78, and `parts_take_moved_key_twice`. Two loops of set-up end only at the runner's limit.
