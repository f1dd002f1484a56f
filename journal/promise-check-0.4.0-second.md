# Second promise check of the 0.4.0 candidate

By the `promises3` tester, a model. Its finds 1 and 2 are W86 and W87 in `bugs/open.md`, and find 4 is R24.
Find 3 is W23's, and its script `repeat_below_horizon_withheld` passes since `ff6539d`, which came after these runs.

**In the recorded runs no acknowledged write was lost or saved twice, and no `AS OF` answer or hash was wrong. But every run fails its checker,**
on the rules below. `454333b` has two failures that `bae3e42` does not (finds 3 and 4).

No rule of either checker was changed. `promises2`'s three faults of clocks were added (`harness.diff`). `tamper.py` was not run. I had the source and manual of `bae3e42` only.

## Runs

These are all the recorded runs that were started. Each had 5 log replicas and 12 projections, on one shared machine of 32 cores.
r and n are `outside/local.py`, and f is `tests/faults/runner.py`. The count of faults includes `calm` phases. The scripts of find 1 briefly ran their own small cluster beside f1.

| Run | Build | Seed | Faults | Load average, start and end | Operations | Entries | Rules broken |
|---|---|---|---|---|---|---|---|
| r1 | `bae3e42` | 832746634 | 12 | 350, 216 | 113,945 | 55,093 | `known-error` 6, `ledger-serial` 1, `ledger-uncommitted` 1, `read-log-refusals` 31, `timing: bystander` 103, `timing: wait-limit` 369 |
| r2 | `bae3e42` | 449271209 | 13 | 216, 60 | 154,236 | 78,989 | `known-error` 1, `ledger-repeat` 1, `ledger-serial` 2, `timing: wait-limit` 7 |
| r3 | `bae3e42` | 581294843 | 9 | 60, 100 | 83,385 | 31,983 | `connection` 7, `ledger-repeat` 3, `ledger-serial` 2, `ledger-uncommitted` 1, `read-log-refusals` 27, `timing: available` 57, `timing: bystander` 789, `timing: catch-up` 25, `timing: wait-limit` 295, `unwritten` 1 |
| f1 | `bae3e42` | 356290535 | 34 | 91, 38 | 241,970 | 149,759 | `stale-after` 9 |
| r4 | `bae3e42` | 499654407 | 21 | 38, 112 | 260,759 | 144,976 | `fresh` 1, `known-error` 6, `ledger-repeat` 2, `ledger-serial` 3, `timing: bystander` 2, `timing: wait-limit` 13 |
| r5 | `bae3e42` | 750093737 | 13 | 112, 49 | 183,101 | 89,676 | `known-error` 101, `ledger-repeat` 10, `ledger-serial` 4, `ledger-uncommitted` 2, `read-log-refusals` 13, `timing: wait-limit` 79, `unwritten` 1 |
| r6 | `bae3e42` | 688821426 | 13 | 49, 20 | 100,822 | 24,256 | `known-error` 46, `ledger-repeat` 1, `ledger-serial` 2, `timing: bystander` 47, `timing: wait-limit` 5 |
| r7 | `bae3e42` | 650042507 | 8 | 57, 82 | 82,046 | 33,529 | `fresh` 1, `known-error` 1, `ledger-repeat` 3, `ledger-uncommitted` 1, `timing: available` 186, `timing: bystander` 1,882, `timing: catch-up` 13, `timing: wait-limit` 279, `unwritten` 1 |
| n1 | `454333b` | 262469712 | 5 | 34, 8 | 106,432 | 2,032,698 | `40003-is-true` 85, `known-error` 84, `timing: available` 42, `timing: bystander` 43 |
| n2 | `454333b` | 200171484 | 12 | 8, 8 | 148,738 | 77,835 | `40003-is-true` 128, `55000-is-true` 2, `known-error` 98, `ledger-repeat` 1, `read-log-refusals` 26, `timing: available` 5, `timing: bystander` 55, `timing: wait-limit` 22, `unwritten` 1 |
| f2 | `454333b` | 187752719 | 34 | 8, 31 | 240,927 | 155,322 | `stale-after` 7 |

```
r1: --clerks 60 --holds --interrupts 3 --imports --verify --writes 300 --reads 200 --rest 3 --faults calm,slow-disks,failed-syncs,cut-projections-from-leader,leader-clock-ahead,two-clocks-ahead,clocks-disagree,wrong-clocks-restart,slow-quorum-restarts,stop-deaf-projections,kill-all,storm
r2: --threads 3 --clerks 80 --holds --builds own --verify --writes 300 --reads 200 --rest 3 --faults kill-leader,discard,empty-disks,old-disks,majority-forgets,reboot-all-lose-two,riddle,damaged-donor,replace-leader,replace-projection,full-disks,handovers,storm
r3: --bulk 10 --builds own --clerks 30 --interrupts 10 --verify --writes 200 --reads 150 --rest 3 --faults calm,kill-leader,slow-disks,cut-projections-from-leader,empty-projection,lead,discard,failed-syncs,crash-in-catch-up
f1: --seconds 0 --durations 0.5 2 4 --calm 1 --processes 2 --rate 800 --probes --faults usual reads
r4: --clerks 60 --alters 5 --holds --imports --interrupts 2 --writes 300 --reads 200 --rest 2.5 --faults kill-projections,reboot-all,stop-leader,stop-projections,pause-leader,cut-projections,cut-leader-with-projections,deaf-leader,mute-leader,bridge,slow-leader,lossy-links,slow-leader-disk,full-projections-paused-log,hung-projection-disks,narrow-projection,damage,renew,lead-and-kill,leader-clock-behind,projection-clocks
r5: --loopback --threads 3 --clerks 120 --alters 8 --holds --imports --builds own --interrupts 15 --keep 6 --writes 200 --reads 200 --rest 3 --verify --faults calm,kill-all,slow-disks,failed-syncs,empty-projection,old-disks,slow-projection-disks,slow-log-disks,clocks-disagree,riddle,full-disks,lead-and-kill,hung-leader-disk
r6: --sites 10 --clerks 25 --holds --builds own --keep 10 --writes 50 --reads 200 --rest 3 --faults calm,kill-leader,leader-clock-ahead,leader-clock-behind,two-clocks-ahead,wrong-clocks-restart,clocks-disagree,slow-quorum-restarts,discard,cut-projections-from-leader,empty-disks,lead,storm
r7: --bulk 6 --clerks 30 --writes 200 --reads 150 --rest 4 --no-backup --faults calm,calm,kill-leader,pause-leader,cut-projections-from-leader,lead,empty-projection,calm
n1: --bench 25000 --connections 3000 --no-backup --verify --writes 300 --reads 200 --faults calm,discard,crash-in-catch-up,third-failure,calm
n2: --clerks 60 --holds --interrupts 5 --imports --builds own --verify --writes 300 --reads 200 --rest 3 --faults calm,slow-disks,failed-syncs,cut-projections-from-leader,leader-clock-ahead,two-clocks-ahead,clocks-disagree,slow-quorum-restarts,majority-forgets,empty-disks,kill-all,storm
f2: --seconds 0 --durations 0.5 2 4 --calm 1 --processes 2 --rate 800 --probes --faults usual reads
```

### At 25,000 writes a second

n1 took 25,800 to 25,900 entries a second before each of its five phases. The change of leader discarded 2,218 entries, fewer than the brief's 3,000, and paused acknowledgements for 0.11 s.
Two projections, killed again and again as they caught up 242,693 entries, were current in 0.80 s (bound 1.74 s). An emptied one, paused while the log grew by 400,000, was current in 0.72 s (bound 3.13 s).
The longest write took 0.25 s, and all 16 checks of folders passed. Its broken rules are finds 3 and 4. The harness cannot tell whether a kill fell inside a batch.

## Rules that broke

| Rule | Cause | Is the rule right? |
|---|---|---|
| `40003-is-true`; `known-error` with `42501`; n1's `timing: available` and `bystander`, and some of n2's | **Find 3,** only on `454333b`. P8, P14, P16, P55 | Yes |
| `known-error` with `55000`, in n1 and n2 | **Find 4,** only on `454333b` | Yes, unless the change is meant |
| `ledger-serial`, `ledger-repeat` | **Find 1.** P95, P85. In every case the request ended with `ROLLBACK` after an error in a savepoint. Judged again without its entry, each is true of a state of its time | Yes |
| `unwritten` | **Find 2.** Each entry is an error's record with no rows, whose client got `57014` or `YD003`. P5, P14 | Yes |
| `fresh` | A transaction that read nothing, since its one statement got `YD003`, commits with no new position. P95. See `leads.md` | Yes, though harmless |
| `ledger-uncommitted` | A later try under an id is given an earlier try's error, as its first result. P13. A known issue, which the manual describes | Yes |
| `known-error` with `YD002` | An open transaction's next query, once the horizon has passed its snapshot. Never a `FETCH` or `MOVE` | No: P29 asks for this |
| `read-log-refusals` | Under failed syncs, a failed projection records no `57P03`: P87, weakened in the manual. Under slow syncs, there are enough records for that role, node and code, but they have no statement to match | For the first only |
| `connection` | Each is within 6 s of a `pg_terminate_backend` on that node, in r3. Matched by node and time only | Probably not: it allows 0.1 s |
| `55000-is-true` | `advance_horizon` while the clocks disagree | No: within the second cost |
| `stale-after` | `admin`, which is `strict`, is refused `AS OF` while its record cannot commit | No: the first cost. `timing.py` should exempt strict roles, or the project's own runs fail |
| `timing: wait-limit` | P54. Up to twice the limit under slow syncs or a slow quorum, also on the quiet machine (n2). Like `wait_limit_renewed`, open. Not traced one by one | Yes |
| `timing: bystander` | P56, P96. A leader cut from the projections costs about 2.1 s, and 8 to 10 s just after a large entry. Many more in r3 and r7, beside large entries. The rest were on a busy machine, and not traced | Yes |
| `timing: available`, `catch-up` in r3 and r7 | P55, P57, P64, with large entries, at load averages of 57 to 100. Like `large_write_fails_others` and `catch_up_bound_large_entry`, open | Yes |

## Other runs

| Run | Build | Load average | Result |
|---|---|---|---|
| `edges.py` | `bae3e42` | 20 to 37 | All 14 held |
| `probes.py access`, `work`, `nodes`, `history` | `bae3e42` | 28 to 40 | All 16, 7, 11 and 6 held |
| `probes.py upgrade`, from 0.3.0 | `bae3e42` | 40 to 47 | All 8 held |
| The open scripts `majority_survives_unserved`, `wait_limit_renewed`, `hung_disk_all_is_well` | `bae3e42` | About 80 | Each still shows its bug |
| The open script `one_read_stalls_readers` | `bae3e42` | About 80 | Passed once |
| The four finds' scripts | See each find | 8 to 100 | Each shows its bug, and passes its control. First drafts of 1 and 3 had mistakes of mine, and exited with 2 |

## The four costs

| Cost | Seen |
|---|---|
| A read's record outlives its disk by default | Landed. The default is `strict`, and such a role gets `YD003` while its record cannot commit. A cut-off projection answered a `synced` role for 9.99 s |
| One wrong clock dates no entry | Landed. With one or two clocks wrong no entry was misdated. With no majority, writes got `YD003` or `40003`, and `advance_horizon` got `55000` |
| A driver's lookups do not move the position | In the manual and the code. Not run |
| Wrong answers are corrected at every position | The step from 0.3.0 changed no answer in a small probe |

## Promises

"Held" means only that no rule or probe for it broke here. A script in `open.txt` that was not run still stands against its promise.

| Result | Promises |
|---|---|
| Broken on `454333b` only | P8, P16 (find 3) |
| Broken on both, by this check's finds | P5 in its letter (2); P14 (2, and 3 on `454333b`); P85, P95 (1) |
| Broken, by known bugs | P3, P13, P54, P56, P87, P96, P97 |
| Broken with large entries on a busy machine, on `bae3e42` | P55 (also by find 3), P57, P64, P65. Without large entries every catch-up kept its bound, on both builds |
| Held, with its cost | P53, P68, P70; P42 in a small probe |
| Held on both | P1, P2, P4, P6, P7, P9 to P12, P15, P18 to P20, P22 to P41, P43 to P47, P50 to P52, P59, P62, P63, P66, P67, P69, P71, P79, P80, P86, P89 to P91, P93, P94 |
| Held on `bae3e42`; on `454333b` not judged, or only in part | P17, P21, P48, P49, P58, P60, P72 to P78, P81 to P84, P88, P92 |
| Not judged | P61 |

P36, and the 30 days of P16, were probed only on `bae3e42`. Also not judged: large entries on `454333b` or on a quiet machine, real power cuts, S3, drivers other than libpq, `distant.py`, and ten billion versions.
