# The seventh check of 0.7.0's promises

A tester, a model that wrote none of the product, ran `tests/outside` four times and `tests/faults` three times, on a plain release build of 4c016af4.
The machine had 32 cores and a load average of 60 to 155, so the clusters were small: 5 log replicas, and 3 or 4 projections.

**No write was lost, no answer was wrong, and every folder verified and every restore matched.** One outside run passed, which was all damaged files. Three failed, on waits, on shedding, and on refusals that are recorded without their text. No run was repeated.

## The outside check

Every seed was fresh. Each run had `--verify` and `--clerks`, and 60 to 200 writes a second of its own. The faults `excuse` and `excuse-cut-off` are new.

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Seed | 706921330 | 902646108 | 104703766 | 10575944 |
| Also | `--bench 1000` | `--shops 20 --keep 5 --archive` | | `--trim 1 --keep 5` |
| Damage | `damage`, `riddle`, `damaged-donor` | `riddle` 4 times, `damage` twice, `damaged-donor` | `riddle`, `damage` | `riddle` 3 times, `damage`, `damaged-donor` |
| Faults with excuses | 2 | 0 | 3 | 2 |
| Other cut links | | | `cut-leader-with-projections`, `bridge`, `cut-projections-from-leader`, `deaf-leader`, `cut-projections-from-log` | `cut-every-link`, `mute-leader` |
| Load average | 61 to 112 | 90 to 115 | 100 to 135 | 125 to 154 |
| Requests | 75,707 | 81,222 | 86,217 | 209,541 |
| Files that projections repaired | 22 | 20 | 4 | 14 |
| Verdict | **Failed** | Passed | **Failed** | **Failed** |
| `read-log-refusals` | 7 | 0 | 3 | 2 |
| `timing: wait-limit` and `wait-for-record` | 1 | 0 | 15 | 51 |
| `timing: available` and `bystander` | 1 | 0 | 0 | 18 |
| `connection` | 0 | 0 | 0 | 83 |
| `judged-something` | 0 | 0 | 1 | 0 |

### What each failure was

| Failure | Evidence | Verdict |
|---|---|---|
| Six `YD002` with no record, in run 1 | Each read had finished, and waited for its record until an excuse came. The horizon passed it meanwhile, so it was withheld (P290). Each has its read's record with the text, and a refusal without it | The check was wrong, and now demands both records. The manual now names the case |
| Five `YD003` with no record | Each session has a `YD003` without text. A sixth breach is one of those again, counted against that session's later `57P01` | The failure that the check's README lists. It came only while the log was away, so it needs no busy machine |
| Waits past their limit | In runs 1 and 3 they passed it by 0.25 to 0.61 s, nearly all while the log was away or as it returned. `/health` answered within 0.15 s then, and in run 3 the reading clients never paused for 0.15 s. Run 4's were not traced | H47. **Crowding is not shown to be the cause,** since the nodes were not standing still |
| One `YD003` with no fault, in run 1 | It ran out its 2 s in the queue of the busiest row, 3 s after an excuse's fault had healed | Not traced further |
| 18 errors of a bystander, in run 4 | The requests that failed were on the projection that `riddle` had just damaged. It repaired five files, gave up, and rebuilt for 2.5 s during the next fault. One waiting write got `XX001`, as the manual says | Late damage, which the rule does not allow for. Its log does not say why it gave up |
| 83 connections shed with no fault, in run 4 | In the three cases that were read, the projection logged that it was 0.5 to 0.8 s stale, with at most four entries to apply. The first was four minutes before any fault | The crowded machine |
| `closed-for-good` judged nothing, in run 3 | The ledger had only 20 transactions a second | Too little load |

Run 2 passed although writes and checkpoints met their wait limits during damage, which the rules allow. The damage did not cause that.
Checkpoints already took 2 s before the first fault. Writes failed only while the median write took 59 to 124 ms. Through the second `riddle` it took under 45 ms, and nothing failed.

Each of the ten excuses was accepted, and none needed `--accept-torn`. Acknowledgements stopped for 4.3 to 6.0 s, of which the fault waits four before it gives the command.

## `tests/faults`

Each had three projections and 300 requests a second, with the narrowed rule for `XX001`.

| Seed | Faults | Requests | Verdict |
|---|---|--:|---|
| 938886801, fresh | `damage`, 36 times | 55,281 | Passed. Projections repaired 21 files, and one request got `XX001` |
| 697383983, fresh | The first run of `tests/faults/run` | 59,341 | Passed, and so did the checker's tests on its record |
| 595786472 | Storms, for 155 s | 26,006 | Passed |

That last seed failed `stale-after` once on 0.6.0. [R147](bugs/R147-synced-read-waits-for-claim.md) has a cause that fits, and that slow log disks alone bring about.
`scripts/benchmark ladder cost` can no longer give `sleep` a negative time: it refuses `--seconds` below 4.

## Checks that were narrowed

| Check | Now | Seen to fail |
|---|---|---|
| `XX001` in `tests/faults` | Each damaged file is counted off against a repair | In the first record above, the old rule would have allowed it for 1,562 of 2,765 sampled requests, and the new one for 349. Eleven short stories test it |
| `XX001` in `tests/outside` | The projection must also report damage, a repair or a rebuild, from the request until 2 s after it | A new tampering passes the old rule, and fails this one |
| Nine rebuild scenarios | Each also runs at the newest version, with a damaged manifest and the same expected output | With damaged runs in its place, `donor-dies` never copies |
| `excuse` | One test gives no `--accept-torn`, after a stop in good order | Not tried |
| `cuts.rs` | It restores an archive and a backup to their ends again | Not tried |
| `test_hidden_rows.py` | `readers()` must list a read, with its hidden columns NULL too | Not tried |

**A wrong turn.** The first pass of the new scenarios meant nothing, since cargo had kept an older list of them. They were then run by name.

## What still stands

- The simulator allows a `YD003` at a `FETCH` after any failed fetch on that cache since `DECLARE`. To narrow it, each failure must be tied to its session, and the case came once in 1,626 seeds.
- The simulator allows `XX001` from a projection for as long as its disk counts as damaged, whatever it has repaired.
- Of the older rules in [the review of 0.6.0](changed-tests-0.6.0.md), any granted lock still excuses a `40001`, and one loss excuses every later gap of its kind.
- No test runs `destroy plan` (P293), or a false excuse to its end (P294).

## The list of promises

[The list](../tests/outside/promises.md) gains P291 to P294. P53 is now marked as stronger than the manual, and P85, P281, P282, P284, P285 and P288 follow the manual and its known issues.
