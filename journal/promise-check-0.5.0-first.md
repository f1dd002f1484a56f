# First promise check of 0.5.0

By the `t-promises` tester, a model, which wrote none of the code. A release build of `1d6a4eb6`, on one shared machine of 32 cores.
The archive, spilling and the testers' fixes landed later, so none of them was checked.

**No run showed a lost write, a write saved twice, a wrong answer or a leak. Five of the six runs of this build failed,** on rules about time and
on one missing record of a refusal. Every run is listed. None was repeated to make it pass.

| Run | Seed | Load average | Nodes; faults | Requests; entries | Flagged |
|---|---|---|---|---|---|
| 1 | 1428 | 140 to 200 for 13 minutes, then down to 30 | 5 + 12; all 62 | 1,223,219; 1,468,805 | A: `bystander` 9,495, `wait-limit` 2,523, `available` 2,395, `connection` 374, `catch-up` 14, `catch-up-measured` 13. Some of the first two are B and C. C: `wait-for-record` 100 |
| 2, `tests/faults` | 10853 | 90 to 200 | 5 + 12; 34 | 552,908; 276,505 | D: `catch-up` 3 of 384 |
| 3 | 23236 | 136 to 220 | 5 + 4; 6 | 48,361; 16,907 | A and large entries: `available` 347, `bystander` 103, `wait-limit` 66, `catch-up` 2. C: `wait-for-record` 57. E: `read-log-refusals` 1 |
| 4 | 5247 | 152 to 159 | 5 + 4; 3 | 41,085; 19,218 | Probably A: `available` 117, `wait-limit` 14 |
| 5, 25,000 writes a second | 29172 | 22 to 38 | 5 + 12; the requirements' 3 | 115,385; 1,249,777 | **Passed.** 2,844 entries discarded; 1,093,446 caught up in 0.88 s, against 4.69 |
| 6 | 28494 | 10 to 49 | 5 + 12; 9 | 217,326; 234,937 | B: `bystander` 130. C: `wait-for-record` 72, `wait-limit` 8 |
| 7, **0.4.0** with its own checker, beside run 6 | 28494 | The same | The same | 216,677; 230,805 | `bystander` 275, `available` 199, `wait-for-record` 61, `wait-limit` 8. Also `known-error` 132, `ledger-uncommitted` 27 and `ledger-repeat` 4, which the new rules have ended |
| `edges.py`, and all six groups of probes | | 140 to 220 | 5 + 4 | | All held. `upgrade` began on 0.4.0 |

```sh
run() { python tests/outside/local.py --daybook "$DAYBOOK" --dir "$dir" --seed "$seed" "$@"; python tests/outside/checker.py "$dir/record"; }
full="--projections 12 --bench 1000 --clerks 120 --holds --imports"
small="--keep 5 --builds own --imports --verify --clerks 60 --holds --writes 300 --reads 200"
run $full --verify                                                                                  # 1
python tests/faults/runner.py --dir "$dir" --seconds 0 --probes --seed "$seed" --faults usual reads  # 2
run $small --bulk 10 --rest 6 --faults kill-leader,lead,cut-projections,empty-disks,slow-disks,failed-syncs  # 3
run $small --rest 12 --faults kill-leader,lead,empty-disks                                          # 4
run --projections 12 --bench 25000 --connections 3000 --no-backup --verify --faults discard,crash-in-catch-up,third-failure  # 5
run $full --no-backup --faults calm,renew,lead,cut-projections-from-leader,slow-disks,failed-syncs,empty-projection,reboot-all,deaf-leader  # 6, 7
```

| | Cause | On 0.4.0? |
|---|---|---|
| A | Lack of cores. In run 1, 996 of the 1,048 writes that timed out with no fault were on the eight busiest keys, and slow projections shed clients. `available`, `bystander` and `connection` were not flagged after 13:19, when the load fell below 83. Run 6 repeated `calm`, `renew`, `lead` and three faults that had missed the bound for catching up, and none failed. The other misses were not traced one by one | The busiest row's backlog showed in run 7 |
| B | A leader that is cut from all projections stops writes for 2.05 s. Known | Yes: 2.16 s |
| C | On slow disks, a statement waits up to a second past its limit. Known for a read's record. The same for a write that the leader has not taken was not in the list | Yes, both |
| D | Three emptied projections took 3.5 to 6.7 s, against 2.3 to 3.7. The slowest never stalled, but replayed 40,000 entries a second and reported about 120,000. That fits a load of 180 on 32 cores, and is not proved | Not run |
| E | A `YD003` on a projection whose syncs were failing, and which was then killed, has no record. A gap covers it, so the manual allows it, and P87 does not. The rule was left as it is | Not seen in run 7. The gap is documented there too |

"Held" means only that these runs found no breach.

| Promises | Result |
|---|---|
| P1, P2, P4 to P23, P98 to P103, P110 | Held. Run 1 had 1,128 `YD004`, 228 of them at a stalled `COMMIT`, and 27 whole loads among 697 killed runs of `import` |
| P24 to P53, P111, P113 | Held |
| P54 | **Missed as worded** (C), and under A |
| P55, P62 | **Broken under A.** Held in runs 5 and 6 |
| P56, P96 | **Missed** (B), and P56 under A |
| P57 | **Missed** in run 3, as known |
| P58 to P60, P63, P66, P67, P69 to P86, P88 to P95, P97, P130, P131 | Held, without power cuts. P74 failed its clients only under A |
| P64, P65 | **Missed under A and D.** Held in runs 5 and 6 |
| P68 | Nodes came back when space was freed. Bystanders were refused under A |
| P87 | **Broken as known** (E) |
| P3, P61, and the others from P104 on | Not checked |

## The checker

Its changes for the new rules removed no check that still applies. These gaps were mended:

| Gap | Now |
|---|---|
| Nothing checked that only a reservation's holder commits, which is P99 | `reserved-id`. It judged 164 ids of run 1's record |
| A later try of a closed id could be given answers, and an id that nobody heard was closed could have two entries | `closed-for-good`, 188; `once`, 853 |
| An import of an edited copy counted as refused if it was killed, or could not connect | `import-names-way-on`, 14 |
| An answer of `history()` was not judged if one row was older than the record: 45 of 74 with a start, in run 3 | The record says where those rows were written, and all are judged |
| `verify` with only the public keys was no longer run | It runs both ways |
| `tamper.py` could drop the record of a login or a read that no client had heard of | It drops one that was heard |

On run 3's record, `tamper.py` caught 124 of 131 alterations. Three misses led to the fourth and last rows above, and four had no event to alter.
After the mends, each of those seven was caught, on the record of run 3, 4 or 6. The whole list was not run again.

The list of promises had not followed the manual on backups, `now()`, upgrades, settling reads and cursors' positions. P137 to P150 are new.
P14 and P42 are now marked as stronger than the manual.

## The replaced tests of request ids

| Test | Was weaker | Now |
|---|---|---|
| `repeats.rs`, the rest of a batch | The refused write was never the batch's own statement, which is what drivers send | 13 cases, 7 of them with that statement |
| `tries.rs` | Any `YD004` passed | It needs an earlier error in a savepoint under that id |
| `reservations.txt` | Two stories that still apply had gone: a write that starts as a failed request did, and work after a session's failed try | Both are back, and the next id commits after a passing error |
| `wire/labels.rs` | It did not show the way on | After `RESET` each write is saved, with no reason |
| `later_skip_retries_for_ever` | Any answer but `40001` passed | The id is closed, and the next one commits once |
| `batch_is_refused_or_whole` | A first run that saved nothing passed | Its first transaction must be saved |

The others are as strict. `old_true_retry_with_serial_refused` now expects the refusal that it used to call a bug, which is why P14 is marked.
