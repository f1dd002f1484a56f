# Last promise check of 0.5.0

By the `t-final` tester, a model, which wrote none of the product's code. A release build of the code as of `505e70a6`, as 5 + 12 processes on 28 cores.
Runs 1 and 3 had two archives in folders, snapshots, log replicas that keep 1 MiB, a read window of 1 MiB, and three caches.

**No run showed a lost write, a write saved twice, a wrong answer or a leak. Run 3 failed on time and connections, and two timed scripts failed.** None was repeated to make it pass.

**It is much smaller than [the third check](promise-check-0.5.0-third.md),** since only four of its planned 25 minutes were left. That one's runs 3, 4 and 6 had failed, and were not repeated.

| Run | Seed | Beside | Requests; entries | Flagged |
|---|---|---|---|---|
| 1, 25,000 writes a second, with the requirements' three failures | 351475 | Nothing, during its load | 146,833; 1,393,632 | **Passed.** 2,187 entries discarded; 1,218,754 caught up in 1.22 s; the longest write took 1.17 s |
| 2, `tests/faults`, each fault once and briefly, for 73 s | 570068 | Run 3, and run 1's comparisons and restores | 183,404; 62,469 | **Passed.** All 288 catch-ups met the bound |
| 3, large entries, builds and cancels, with eight faults | 197431 | Run 2, and the same | 195,092; 161,499 | `available` 185, `bystander` 30, `wait-limit` 24, `connection` 4, `wait-for-record` 1 |

```sh
run() { python tests/outside/local.py --daybook "$DAYBOOK" --dir "$dir" --seed "$seed" --projections 12 --verify --trim 1 --caches 3 --read-window 1 "$@"; python tests/outside/checker.py "$dir/record"; }
run --bench 25000 --connections 3000 --no-backup --faults discard,crash-in-catch-up,third-failure  # 1
python tests/faults/runner.py --dir "$dir" --probes --seed "$seed" --seconds 0 --durations 0.5 2 --calm 0.5 --last-calm 8 --faults usual lose_readers reboot_all_and_lose_readers  # 2
run --bench 1000 --shops 40 --patients 40 --threads 2 --bulk 8 --builds own --interrupts 2 --no-backup --faults kill-leader,lead,empty-caches,discard,kill-projections,lead-and-kill,empty-disks,reboot-all  # 3
```

## Run 3

Of its 244 flags, 188 fell in the planned handover, during which a write took 5.1 s and projections shed clients. The third check's like run had 21, with 11 in the same handover.
This time the machine's load average reached 89, and the run had one more kind of client. So the record does not say whether the product has got worse. It was not traced.

## Promises

"Held" means only that these runs found no breach.

| Promises | Result |
|---|---|
| P54 | **Broken** in run 3, as by a wait of 2.83 s under a limit of 2 |
| P55, P57, and no failed write in P73 | **Broken** in run 3. P55 held in runs 1 and 2 |
| P56 | **Broken** in run 3: 30 requests on other projections timed out around `empty-caches` |
| P62 | **Broken** in run 3: four connections ended with no unplanned fault. It had held in the third check |
| P64, P65 | Held, once by only 0.04 s. `catch_up_bound_large_entry` still shows its bug |
| P112, P189 to P191, P193, P194 | Held in run 3 for answers, constraints and positions. No type or formula changed meanwhile |
| The others that these rules check | Held |

Not run on this code: most of `tests/outside`'s faults, among them every slow link and slow or full disk; its ledger, holds and imports; the long form of `tests/faults`; and all that the third check left out.
So the [mended wait limit](wait-limit.md) has only its script. P192 and P195 to P197 have no rule here.

## The timed scripts

These ran on a **debug build of `5af54673`**, and not on the release. The 14 that are marked `alone` ran one at a time, but beside the others, which ran eight at a time.
Of 262, 260 did as expected, counting six open bugs that showed. Scripts that landed after `cc6cddd6` were not among them.

| Failed | How |
|---|---|
| `recovery/disk_barely_fits_copy` | Its disk grew to 47 MB, a little over what `status` had asked for, and the projection did not serve within 20 s (P68). Not traced |
| `limits/session_memory` | It met the runner's limit of 300 s, and gave no verdict. Not traced |

Two trials came first, on an earlier debug build. Seed 939182, on 5 + 4 with one fault, passed.
`cursor_waits_holding_lock` showed its bug on a build from before its fix, and passed on one with it.

## The checker

P189 to P197 are new, and P12, P54, P61, P98 and P178 follow the manual. `--patients` is new, with six rules, and `tamper.py` caught an alteration for each. Nobody else has reviewed those.

| Reviewed | Verdict |
|---|---|
| `tests/outside`, from `0ca5276d` to `c8b21bbe` | No rule was loosened, and the model of the shops is sound. `wait-limit` does not judge the shops' requests, and a run with an archive restores no backup |
| `tests/outside` and `tests/faults` since then, by others | Only pointers, and P112, which follows the new feature |
| The simulator: a fault excuses only its own errors; every try's id is judged | Stricter |
| An error after `ROLLBACK TO` no longer fails the whole request | The old check was wrong. The new one bars that id, and wants an outcome after `ROLLBACK` |
| A repeat's feed may be withheld for the loss of any table | Looser, and right by 0.4.0's manual |
| `40001` or `40003` beside a rival try, and `40001` after a lost savepoint command or `COMMIT` | Looser about refusals, and as strict about loss, duplicates and answers. For a reader, the savepoint's case breaks P12 as first worded, and the manual now excepts it |
| `feed_rows_for_schema_changes` | Stricter. It had been passing without running anything |
| `cursor_waits_holding_lock`, `logins_hold_up_writers`, `in_parts_changes_meaning` | Stricter: more cases |
| The other changed scripts | Only comments and pointers |
