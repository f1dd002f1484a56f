# Promise check of the 0.4.0 candidate

By the `promises2` tester, a model, on `7cad225`. That was before the read log's default became `strict`, and before the later fixes.
Its finds are in `bugs/open.md` or have files of their own. [Later runs](#later-runs) are at the end.

The binary's SHA-256 starts with `1e090d32837af3f5`. **In the recorded runs no acknowledged write was lost or saved twice, and no
`AS OF` answer or hash was wrong. But every run fails the checker**, on the rules below, and the build does not keep every promise.

The checker and the load are unchanged. Three faults were added, to judge the cost about clocks (`harness.diff`): `two-clocks-ahead`,
`wrong-clocks-restart` and `clocks-disagree`. `tamper.py` was not run. The machine has 32 cores, and was overloaded during r1 to r6, and busy during r7, r8 and r10.

## Runs

Each had 5 log replicas and 12 projections, as `python local.py --daybook daybook --dir RUN --seed SEED FLAGS`, and then `checker.py`.
These are all the runs that were started. Together they have every fault of `faults.py`. The seed chooses the faults' victims, and not the requests.

| Run | Seed | Load average, start and end | Faults | Requests | Entries | `saved` checks | `answer` checks |
|---|---|---|---|---|---|---|---|
| r1 | 391647926 | 163, 144 | 16 | 171,047 | 218,332 | 39,786 | 55,427 |
| r2 | 374990487 | 163, 160 | 16 | 200,148 | 76,148 | 58,314 | 55,537 |
| r3 | 995168943 | 144, 198 | 11 | 52,086 | 18,942 | 12,322 | 13,160 |
| r4 | 835380398 | 144, 309 | 30 | 327,009 | 117,727 | 86,326 | 100,014 |
| r5 | 821358416 | 206, 215 | 16 | 163,208 | 54,931 | 32,750 | 44,739 |
| r6 | 15670466 | 283, 95 | 14 | 113,100 | 20,376 | 10,252 | 42,708 |
| r7 | 567015628 | 89, 65 | 12 | 123,491 | 42,907 | 31,060 | 28,773 |
| r8 | 662604129 | 53, 21 | 5 | 102,004 | 1,999,703 | 31,211 | 35,297 |
| r9 | 267362037 | 25, 37 | 12 | 196,776 | 185,804 | 59,587 | 70,763 |
| r10 | 269059210 | 34, 28 | 5 | 127,370 | 1,901,228 | 36,267 | 37,175 |
| r11 | 170410094 | 17, 9 | 3 | 56,183 | 887,290 | 16,924 | 21,818 |

```
r1: --projections 12 --bench 1000 --clerks 60 --holds --interrupts 3 --imports --writes 400 --reads 300 --rest 4 --faults calm,slow-disks,failed-syncs,cut-projections-from-leader,leader-clock-ahead,leader-clock-behind,slow-quorum-restarts,two-clocks-ahead,clocks-disagree,wrong-clocks-restart,projection-clocks,stop-deaf-projections,slow-projection-disks,slow-log-disks,kill-all,storm
r2: --projections 12 --threads 3 --clerks 80 --holds --builds own --verify --writes 400 --reads 300 --rest 4 --faults kill-leader,discard,empty-disks,old-disks,majority-forgets,reboot-all-lose-two,riddle,damaged-donor,cut-leader-with-projections,replace-leader,replace-projection,lead,full-disks,pause-projections,handovers,storm
r3: --projections 12 --bulk 8 --builds own --clerks 30 --verify --writes 200 --reads 150 --rest 5 --faults calm,kill-leader,pause-leader,slow-disks,cut-projections-from-leader,empty-projection,lead,discard,crash-in-catch-up,kill-followers,calm
r4: --projections 12 --clerks 60 --holds --imports --interrupts 2 --writes 400 --reads 300 --rest 3.5 --faults kill-followers,kill-projections,reboot-all,stop-leader,stop-projections,pause-leader,stutter-leader,stutter-logs,pause-logs,cut-projections,cut-projections-from-log,cut-leader-from-followers,deaf-leader,mute-leader,bridge,cut-every-link,slow-leader,slow-quorum,lossy-links,slow-leader-disk,full-projections-paused-log,hung-leader-disk,hung-follower-disks,hung-projection-disks,narrow-projection,narrow-leader,damage,renew,lead-and-kill,full-log-disks
r5: --projections 12 --loopback --threads 3 --clerks 100 --alters 6 --holds --imports --builds own --writes 150 --reads 200 --rest 4 --verify --faults calm,kill-all,slow-disks,failed-syncs,kill-projections,empty-projection,old-disks,slow-projection-disks,hung-projection-disks,clocks-disagree,reboot-all,riddle,full-disks,lead-and-kill,third-failure,calm
r6: --projections 12 --sites 10 --clerks 25 --holds --builds own --writes 50 --reads 200 --rest 4 --faults calm,kill-leader,leader-clock-ahead,leader-clock-behind,two-clocks-ahead,wrong-clocks-restart,clocks-disagree,slow-quorum-restarts,discard,cut-leader-with-projections,empty-disks,lead,storm,calm
r7: --projections 12 --clerks 30 --interrupts 15 --imports --bulk 15 --holds --writes 300 --reads 100 --rest 4 --faults calm,slow-disks,failed-syncs,stop-deaf-projections,slow-log-disks,slow-disks,slow-quorum-restarts,failed-syncs,full-disks,kill-all,storm,calm
r8: --projections 12 --bench 25000 --connections 3000 --no-backup --verify --writes 300 --reads 200 --faults calm,discard,crash-in-catch-up,third-failure,calm
r9: --projections 12 --bench 1000 --clerks 60 --holds --writes 400 --reads 300 --rest 3.5 --faults calm,leader-clock-ahead,leader-clock-behind,two-clocks-ahead,wrong-clocks-restart,projection-clocks,clocks-disagree,lead,pause-leader,stutter-leader,full-disks,cut-projections-from-leader
r10: --projections 12 --bench 25000 --connections 3000 --no-backup --verify --clerks 30 --holds --writes 300 --reads 200 --keep 15 --faults calm,discard,crash-in-catch-up,third-failure,fall-behind
r11: --projections 12 --bench 25000 --connections 3000 --no-backup --clerks 30 --holds --writes 300 --reads 200 --keep 15 --rest 3 --faults calm,discard,calm
```

### At 25,000 writes a second

- **r8 had the brief's three failures, and kept every timing rule,** at load averages of 45 to 79. Just before four of its five phases the log took 23,400 to 25,600
  entries a second, and before `third-failure` 15,600. The change of leader discarded 3,061 entries. Two projections, killed again and again as they caught up
  258,550 entries, were current in 1.7 s (bound 4.9 s). An emptied one that had fallen 400,000 behind was current in 0.7 s. All 16 checks of folders passed.
  Only `known-error` broke. The harness cannot tell whether a kill fell inside a batch.
- **r10 added the ledger and holds, and did not keep the rate.** The load average rose from 34 to 93, and the log took 8,600 to 15,700 entries a second until the last
  fault. Writes failed with YD003 and 40003. Its catch-ups kept their bounds, one of 402,933 entries in 2.0 s.
- **r11 repeated r10's load** at a load average of 14 to 17, with `discard` only. It kept over 25,000 a second, discarded 3,028 entries, and broke no timing rule.
  So r10's misses were probably the machine's. That is not shown for its other three faults.

## Rules that broke

| Rule | Times | Cause |
|---|---|---|
| `fresh` | r1 67, r2 75, r3 10, r4 72, r5 63, r6 21, r7 26, r9 56, r10 32, r11 11 | P95. **New, find 3.** Every case is a transaction with only locks or caught errors. No stale row was shown |
| `known-error` | r1 72, r2 91, r3 21, r4 145, r5 43, r6 13, r7 46, r8 77, r9 104, r10 64, r11 28 | Every case is the 55000 after a repeated batch. The manual describes it, so the rule is out of date. But it is a cost that is not on the list: **find 4** |
| `ledger-uncommitted` | r1 4, r2 1, r4 3, r5 3, r6 1 | P9, P13. **New, find 2.** Every case is a later try under an id that got an earlier try's error |
| `ledger-serial` | r4 1 | P14. The third try of one request got another error than the first two. It is find 1 of the `commits` tester |
| `ledger-repeat` | r4 1 | The same request |
| `ledger-schema-error` | r1 1, r2 4, r3 1, r4 5, r5 11, r7 1, r9 3, r10 1 | P9, P12, P13. Errors at Parse. In readers it is `not_one_snapshot`, open. One in r2 committed: **find 1**. Those with no other result also have find 3's old position. Sorted by their shape, and not replayed one by one |
| `read-log-refusals` | r1 43, r3 5, r5 10, r7 50 | P87. Known, and had no script: find 6 |
| `40003-is-true` | r5 1 | P8. **Find 7** |
| `now-is-recent` | r3 2, r7 9 | P37. Under slow syncs, and beside large entries. `now_is_an_old_entrys`, open |
| `55000-is-true` | r9 3 | `advance_horizon` is refused while no majority of the clocks agrees. That is within the second cost, so the rule is out of date |
| `connection` | r1 83, r3 2, r4 10, r6 142, r7 10 | P62. Some came 0.1 to 1.7 s after a `pg_terminate_backend` on that node, which now waits for the commit's outcome; the rule allows 0.1 s, and is out of date. The rest are projections that shed clients ("cannot answer in time"), all in runs with load averages over 140. Matched by node and time |
| `timing: available` | r1 41, r2 29, r3 458, r6 49, r10 39 | P55. Only on a busy machine, and most of all with large entries in r3 (`large_write_fails_others`, open) |
| `timing: bystander` | r1 1,198, r2 201, r3 664, r4 231, r6 16, r7 8, r9 1,300, r10 872 | P56, P96. All of r9's, and many in r1 and r3, are the leader cut from the projections (`leader_without_projections`, open). The rest were on a busy machine, and not traced |
| `timing: wait-limit` | r1 387, r2 23, r3 215, r4 490, r5 299, r6 1, r7 289, r10 49 | P54. Under slow syncs up to twice the limit (`wait_limit_renewed`, open). The rest were on a busy machine, and not traced |
| `timing: catch-up` | r1 1, r3 13, r4 1, r6 12, r7 12 | P64. With large entries in r3 and r7 (like `catch_up_bound_large_entry`, open). The rest were on the overloaded machine |
| `timing: failover` | r4 2, r6 1 | P71. 1.7 to 2.7 s, on the overloaded machine. In r9 the same two faults as r4's took 0.15 s |

These broke on 0.3.0 and now held in every run: `unwritten`, `position-in-block`, `own-writes-with-token`, `driver-savepoints`,
`added-key-history`, `entry-time-exact` and `backup-is-complete`.

## Other runs

| Run | Result |
|---|---|
| `edges.py` | 13 of 14 held. The eighth case broke (P29): `not_one_snapshot`, open |
| `probes.py access`, `work`, `nodes`, `history` | All 16, 7, 11 and 6 held |
| `probes.py upgrade`, from 0.3.0 | All 8 held |
| The same from 0.2.0, and from 0.1.0 | 4 of 8 broke in each: `history()` and `diff()` across an added column. The changelog of 0.3.0 names that change |
| The `ledger` tester's `check_copy_and_deferred.py`, seed 838100 | Held, with 3,859 commits |
| The open scripts `not_one_snapshot`, `now_is_an_old_entrys`, `wait_limit_renewed` | Each still shows its bug |
| Seven new scripts, one for each find | Each showed its bug in 2 of 2 runs, and passed its control. Find 4's first draft used a simple query, and showed nothing |

## The four costs

| Cost | In this build |
|---|---|
| A read's record outlives its disk by default | **Not landed.** The default is still `synced`, and `reads_lost_with_a_disk` is open. P53, P68 and P96 were judged as worded |
| One wrong clock dates no entry | Landed. With two of five clocks 50 minutes wrong, writes went on and no entry was misdated. With no majority, writes stopped, and resumed when the clocks were set right. **It costs more than is listed:** `now()` and `AS OF` a recent time also get YD003, `advance_horizon` gets a 55000 that the manual does not name, and some writes get 40003 and not a refusal (35 in r9). The error says "use another projection", which cannot help |
| A driver's lookups do not move the position | Landed, by the manual and the code. Not run |
| Wrong answers are corrected at every position | The full stop from 0.3.0 worked. **The changelog has no section for 0.4.0**, so it names no changed answer yet |

The manual also weakens promises in ways that are not on that list: P9 and P13 (find 2), P11 (find 5), and P35, whose 100 ms is
now "or within a round trip". Find 4 is a new refusal.

## Promises

"Held" means only that no rule or probe for it broke in these runs. A script in `open.txt` that was not run still stands against its promise.

| Result | Promises |
|---|---|
| Broken, by this check's finds | P8 (7); P9 and P13 (1, 2); P11 (5); P87 (6); P95 (3) |
| Broken, by bugs already reported | P12, P29, P37, P54, P56, P96; P14 (`commits` find 1, which also breaks P15) |
| Missed with large entries or on a busy machine; held in r8, r9 and r11 | P55, P57, P62, P64, P65, P71, P73. Large entries were not run on a quiet machine |
| Held, with its cost | P70 |
| Held from 0.3.0, in a small probe | P42 |
| Held | P1, P2, P4 to P7, P10, P16 to P28, P30 to P36, P38 to P41, P43 to P53, P58 to P60, P63, P66 to P69, P72, P74 to P86, P88 to P94, P97 |
| Not checked | P3 (`majority_survives_unserved` is open); P61 (most scripts about limits are open) |

Also not checked: a rolling upgrade, real power cuts, S3, retention by months or years, the sweep of request ids, portals fetched in parts,
drivers other than libpq under faults, `distant.py`, and ten billion versions. The claimed fixes' own scripts were not run, but for the five in `review.md`.

## Later runs

The same harness and checker, run by a developer on the release build of `764a0df`, with the `strict` default. Four small fixes came after it.

```
a: --projections 12 --seed 2074220357 --bench 25000 --connections 3000 --no-backup --verify --writes 300 --reads 200 --faults calm,discard,crash-in-catch-up,third-failure,calm
b: --projections 12 --seed 9472863 --bench 1000 --clerks 60 --holds --interrupts 3 --imports --writes 400 --reads 300 --rest 4 --faults calm,slow-disks,failed-syncs,leader-clock-ahead,empty-disks,empty-projection,kill-all,storm
```

| Run | Load average | Entries | `saved` checks | `answer` checks | Rules that broke |
|---|---|---|---|---|---|
| a | 51 to 18 | 1,909,257 | 31,773 | 35,388 | `known-error` 72 |
| b | 15 to 32 | 160,878 | 41,290 | 44,318 | `known-error` 88, `timing: wait-limit` 29, `read-log-refusals` 21, `fresh` 3, `ledger-schema-error` 2, `now-is-recent` 1 |

**Both fail the checker.** Neither lost or doubled a write, or gave a wrong `AS OF` answer. Run a held 24,000 to 27,000 entries a second before each fault,
and kept every timing rule. These matches are by the examples that the checker prints:

- `known-error` is the `55000` after a repeated batch (R24). One case was a `25P02`, which was not traced.
- `fresh` is two caught `NOWAIT`s, since fixed, and one caught error at Parse (W67).
- `timing: wait-limit`, `read-log-refusals` and `now-is-recent` came only under slow disks: `wait_limit_renewed`, `refusal_without_record` and `now_is_an_old_entrys`, all open.
- `ledger-schema-error` is presumably `not_one_snapshot`. It was not traced.
