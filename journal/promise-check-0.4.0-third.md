# Third promise check of the 0.4.0 candidate

By the `promises4` tester, a model, on `9397bf0`. Its find 2 is fixed (H32), and 1 and 3 are in `bugs/open.md`.
That build had a fix of R24 which was undone afterwards, so the rule `known-error` can again fail in the runs that passed here.

**No run lost an acknowledged write, saved one twice, or gave a wrong `AS OF` answer or hash. Both runs that reached 25,000 writes a second passed every rule.**
The other ten fail their checker, as traced below. No rule was changed. `promises3`'s three faults of clocks were added. `tamper.py` was not run.

## Runs

These are all that were started. Each had 5 + 12 processes, on a shared machine of 32 cores, often beside another of these runs. b and r are `outside/local.py`; f is `tests/faults/runner.py`.

| Run | Seed | Load average | Requests | Rules broken (`t:` is `timing:`) |
|---|---|---|---|---|
| b1 | 29926700 | 68 to 170 | 84,135 | **Reached only 14,000 a second.** t:available 438, t:bystander 1,059, t:wait-limit 304, t:catch-up 1, t:catch-up-measured 1 |
| b2 | 729662837 | 39 to 29 | 107,409 | None |
| b3 | 602458693 | 81 to 65 | 76,816 | None |
| r1 | 321530354 | 170 to 166 | 100,701 | connection 110, fresh 2, known-error 7, ledger-repeat 2, -serial 2, -uncommitted 14, read-log-refusals 14, t:available 18, t:bystander 44, t:catch-up 1, t:ddl-ends 1, t:wait-limit 239 |
| r2 | 92359072 | 189 to 174 | 97,830 | fresh 1, known-error 45, ledger-repeat 6, -uncommitted 25, t:available 2, t:bystander 15, t:catch-up 12, t:wait-limit 23 |
| r3 | 152437876 | 166 to 249 | 54,772 | connection 28, known-error 6, ledger-repeat 2, -serial 1, -uncommitted 2, node-ended 1, read-log-refusals 12, t:available 152, t:bystander 472, t:catch-up 23, t:wait-limit 396 |
| r4 | 913392400 | 167 to 39 | 162,486 | fresh 1, known-error 8, ledger-repeat 1, -serial 1, -uncommitted 30, read-log-refusals 18, t:bystander 39, t:wait-limit 93 |
| r5 | 910876696 | 33 to 50 | 120,074 | ledger-serial 1, -uncommitted 7, t:available 11, t:bystander 1,316, t:wait-limit 1 |
| r6 | 493837804 | 50 to 63 | 141,569 | fresh 1, known-error 74, ledger-repeat 1, -serial 3, -uncommitted 24, t:available 716, t:bystander 325, t:catch-up 1, t:wait-limit 78 |
| r7 | 331819000 | 56 to 80 | 39,541 | known-error 15, ledger-uncommitted 1 |
| f1 | 664164146 | 170 to 189 | 170,985 | catch-up 4, wait-limit 1 |
| f2 | 666526072 | 58 to 81 | 169,471 | catch-up 2 |

```
b1: --bench 25000 --connections 3000 --no-backup --verify --writes 300 --reads 200 --faults calm,discard,crash-in-catch-up,third-failure,calm
b2: --bench 25000 --connections 3000 --no-backup --verify --writes 300 --reads 200 --faults calm,discard,crash-in-catch-up,third-failure,calm
b3: --bench 25000 --connections 3000 --no-backup --writes 300 --reads 200 --rest 3 --faults discard,discard,discard,fall-behind,discard,discard
f1: --seconds 0 --durations 0.5 2 4 --calm 1 --processes 2 --rate 800 --probes --faults usual reads
f2: --seconds 0 --durations 0.5 2 4 --calm 1 --processes 2 --rate 800 --probes --faults usual reads
r1: --clerks 60 --holds --interrupts 5 --imports --builds own --verify --writes 300 --reads 200 --rest 3 --faults calm,slow-disks,failed-syncs,cut-projections-from-leader,leader-clock-ahead,two-clocks-ahead,clocks-disagree,wrong-clocks-restart,slow-quorum-restarts,majority-forgets,empty-disks,kill-all,storm
r2: --threads 3 --clerks 100 --alters 5 --holds --keep 10 --builds own --verify --writes 300 --reads 200 --rest 3 --faults calm,kill-leader,discard,old-disks,reboot-all-lose-two,riddle,damaged-donor,replace-leader,replace-projection,full-disks,handovers,stop-deaf-projections,cut-projections,slow-leader-disk,storm
r3: --bulk 10 --builds own --clerks 30 --interrupts 5 --verify --writes 200 --reads 150 --rest 3 --faults calm,kill-leader,cut-projections-from-leader,empty-projection,lead,discard,slow-leader,crash-in-catch-up,slow-disks
r4: --clerks 40 --holds --writes 150 --reads 150 --rest 3 --imports --faults calm,slow-disks,cut-projections-from-leader,slow-quorum,clocks-disagree,hung-leader-disk,full-projections-paused-log,slow-projection-disks,pause-leader,lead-and-kill,renew,projection-clocks,leader-clock-behind,cut-leader-with-projections
r5: --bulk 8 --clerks 30 --writes 200 --reads 150 --rest 4 --no-backup --faults calm,calm,kill-leader,pause-leader,cut-projections-from-leader,lead,empty-projection,cut-projections-from-log,failed-syncs,calm
r6: --sites 10 --clerks 25 --holds --builds own --keep 10 --writes 50 --reads 200 --rest 3 --faults calm,kill-leader,leader-clock-ahead,wrong-clocks-restart,slow-quorum-restarts,discard,cut-projections-from-log,empty-disks,lead,full-log-disks,narrow-projection,reboot-all,storm
r7: --sites 10 --clerks 25 --holds --builds own --keep 10 --writes 50 --reads 200 --rest 2 --no-backup --faults calm,lead,leader-clock-ahead,lead,wrong-clocks-restart,lead,empty-disks,lead
```

b2 took 25,600 to 26,100 entries a second through the brief's three failures. Two projections that were killed as they caught up 232,946 entries were current in 0.44 s (bound 1.35), and an emptied one, paused for 400,000, in 1.43 s (bound 4.00).
Its change of leader discarded only 848 entries, so b3 made five more, which discarded 2,767 to 3,077. The harness cannot tell whether a kill fell inside a batch.

| Other runs | Result |
|---|---|
| `edges.py`; `probes.py upgrade`, from 0.3.0 | All 14 and 8 held |
| `probes.py access`, `work`, `nodes`, `history` | 39 held. **One P78 probe failed:** it wants the feed to leave out a revoked table, and got `42501`, which today's manual asks for |
| 14 scripts of `open.txt` | 13 show their bug. `wait_passes_unreliable` passed once. The 3 untimed scripts of `limits/`, and `transactions/reader_gets_40001`, pass |
| My own load of abandoned and concurrent tries under request ids, on 3 + 2 | Seed 2679 failed by my client's mistake. 17875 passed. 3889, with schema changes, had 5 tries of no one state, as in the open bug below |
| My own load of locks, `lock_timeout` and cancels while leaders change, on 3 + 2 | Seed 24332 broke by my harness's mistake. 32264 passed, with 6,398 writes |

## Violations

| Rule | Traced to | Why; and the result by today's manual |
|---|---|---|
| known-error, `XX000` (1, in r2) | **Product, find 2** | A panic in the feed |
| t:bystander, leader cut from the projections | **Product, find 1** | 8.9 s with no write after a large entry (r5). Otherwise about 2.2 s, which fails limits of 2 s (r1, r4) |
| t:wait-limit, r3 | **Product, find 3** | Traced for one projection's reads. Writes there that waited 10 s for a queue probably share it; not shown |
| t:wait-limit, slow syncs | Product | Under 1.5 s over on the calmer r4. read-log.md allows the record a second more, and P54 does not. About ten on the busy r1 and r3 were 1.5 to 2.4 s over, and are **not explained** |
| ledger-uncommitted (103) | Product | All are later tries under a request id, and none was acknowledged. Replayed again, 15 show an earlier try's snapshot, and 88 show a stale error beside newer results (`try_after_migration_sees_no_one_state`, open). The manual describes both, but they break P9, P13 and P18 as worded |
| ledger-serial, ledger-repeat (20) | Checker for 19; product for 1 | Requests that ended with an error, and wrote no row. The rule judges them at their entry. 19 are true of the snapshot of their own or an earlier try, as the manual now says. One has the open bug above |
| read-log-refusals | Product for 3; checker for 41 | A failed projection records no `57P03` (open). Each `YD003` has a record for its role, node and code, but with no statement to match it by |
| known-error, `YD002` (154) | Checker | An open transaction's next query, once the horizon has passed it. P29 asks for that |
| fresh (5) | Checker, arguably | The only query got `YD003` or `55P03` in a savepoint, and `COMMIT` gave no new position. Nothing was read or written. It breaks P95 only in its letter |
| node-ended | Checker | It looked 4 ms after starting the process. The node's log has one start and no error |
| connection | Checker; busy machine | Some follow a `pg_terminate_backend` later than the 0.1 s that the rule allows, matched by node and time only. Most of r1's came as three projections fell 0.6 to 1 s behind and shed clients. The bare lost connections were **not traced one by one** |
| t:available, t:bystander, t:catch-up, beside large entries | Product | Like `large_write_fails_others` and `catch_up_bound_large_entry`, open. r5 shows the first on the calmer machine |
| catch-up, f2 | Busy machine, probably | 1.01 s against 1.00 after all 17 were killed. Not repeated on a quiet one |
| All other timing | Busy machine, by inference | b2 repeats b1, and r7 repeats r6's handovers, clocks and empty disks, with no such violation. In r6's bad phases `/health` was ten times slower. Those of r1 to r4 and f1, and r1's one unfinished index build, were **not traced one by one** |

## Promises

"Held" means only that no rule or probe for it broke here.

| Result | Promises | By |
|---|---|---|
| **Broken** | P56, P96 | Find 1 |
| **Broken** | P54; P53 in its error code | Finds 2 and 3; slow syncs |
| **Broken**, known | P9 (results before `COMMIT` only), P13, P18, P95 | Later tries under a request id, above |
| **Broken**, known | P3; P68, P70; P87 | `majority_survives_unserved`; `reboot_beside_full_disks`; r1 and its open script |
| **Broken**, known | P55, P57; P64, P65 | Large entries: r3, r5 and their open scripts. P55 and P64 held in b2 and b3. P65's "whatever the load" also fails in the busy runs |
| **Broken**, known, by an open script only | P12; P27, P39; P40 (a needless refusal); P61; P69; P93 | `reader_gets_40001`; `expired_value_unchecked`, `horizon_still_changes_op`; `feed_in_parts_refused`; `small_reads_grow_the_log`; `lone_stale_cluster_folder`; `backup_misses_silent_damage`. But for P61, which has none, their rules held in the runs |
| Held | P1, P2, P4 to P8, P10, P11, P14, P15, P19, P20, P22, P33 to P35, P47 | Rules on writes and the ledger, in b, r and f |
| Held | P24 to P26, P28 to P32, P37, P38, P41, P50 to P52, P79, P80 | Rules on reads and retention; `edges.py` |
| Held | P43 to P46, P63, P66, P67, P71, P73 to P75 | Rules on nodes and service; b2, b3, r7. P73 failed in r6, on the busy machine |
| Held | P17, P23, P59 | `--bulk`, `--imports`, `--builds`. P59 but for r1's one build |
| Held | P62 | `connection` in b2, b3, r2 and r4 to r7; see above for r1 and r3 |
| Held | P85, P86, P89 to P91, P94 | Rules on evidence; `verify`; five restores |
| Held, by a small probe | P16, P21, P36, P42, P48, P49, P58, P60, P72, P76 to P78, P81 to P84, P88, P92, P97 | `probes.py`. P78 by today's manual |
| Not checked | P61's limits of memory; P74's upgrades; real power cuts, S3, drivers other than libpq, `distant.py`, ten billion versions | |

The four costs: a `strict` role is refused while its record cannot commit, and writes are refused while no majority of clocks agrees, as stated. A driver's lookups were not run. The step from 0.3.0 changed no answer in a small probe.
