# The sixth check of 0.7.0's promises

A tester, a model that wrote none of the code, ran `tests/outside` four times on a plain release build of 83457e35, with 5 log replicas and 12 projections.
Nothing else ran on the virtual machine, which had 32 cores. Its host began to take cores in the third run.

**Two runs passed, and two failed on rules about waits.** No other rule broke in any run: no write was lost, no answer was wrong, and every folder verified.
The seed that [failed three times before](promise-check-0.7.0-fifth.md) passed. No run was repeated.

```sh
cd tests/outside
python -B local.py --daybook "$DAYBOOK" --dir run --seed "$SEED" --projections 12 --no-backup --verify \
  --bench 25000 --connections 3000 --faults discard,crash-in-catch-up,third-failure
python -B checker.py run/record
```

The fourth run had `--bench 5000 --connections 300 --faults damage,riddle,damaged-donor` as the second line.

## The runs

| | 1 | 2 | 3 | 4, with damaged files |
|---|--:|--:|--:|--:|
| Seed | 1604551650 | 65689919, fresh | 1304652703, fresh | 1019098022, fresh |
| Verdict | Passed | Passed | **Failed** | **Failed** |
| Requests | 121,009 | 120,328 | 123,301 | 93,819 |
| Entries | 1,363,399 | 1,414,433 | 1,433,046 | 265,222 |
| Most cores that the host took, over 5 s | 0.1 | 0.2 | 13.5 | 21.0 |
| Breaches of `timing: available` | 0 | 0 | **2** of 45,213 | **266** of 28,035 |
| Breaches of `timing: wait-limit` | 0 | 0 | 0 | **1** of 86,782 |
| Breaches of any other rule | 0 | 0 | 0 | 0 |

| Run | Fault | Longest gap in acknowledgements | Longest write | Longest read | Catching up, and its bound |
|---|---|--:|--:|--:|---|
| 1 | `discard`, of 3,060 entries | 0.15 s | 0.43 s | 0.19 s | At once |
| 1 | `crash-in-catch-up` | 0.02 s | 0.06 s | 0.15 s | 0.79 s of 1.65, from 309,042 behind |
| 1 | `third-failure` | 0.01 s | 0.03 s | 0.04 s | 1.11 s of 2.38, from 1,202,702 behind |
| 2 | `discard`, of 3,081 entries | 0.11 s | 0.29 s | 0.22 s | At once |
| 2 | `crash-in-catch-up` | 0.02 s | 0.05 s | 0.12 s | 0.54 s of 1.30, from 271,466 behind |
| 2 | `third-failure` | 0.02 s | 0.03 s | 0.03 s | 0.91 s of 4.73, from 1,256,211 behind |
| 3 | `discard`, of 2,562 entries | 0.26 s | 0.35 s | 0.21 s | At once |
| 3 | `crash-in-catch-up` | 0.02 s | 0.10 s | 0.18 s | 0.87 s of 1.60, from 350,508 behind |
| 3 | `third-failure` | 0.05 s | 2.59 s | 0.31 s | 2.15 s of 4.98, from 1,260,179 behind |
| 4 | `damage` | 0.09 s | 5.13 s | 0.33 s | Not timed |
| 4 | `riddle` | 0.02 s | 0.14 s | 0.28 s | Not timed |
| 4 | `damaged-donor` | 0.08 s | 1.77 s | 0.26 s | Not timed |

## Why two failed

In the third run, two writes that were sent 0.1 s apart got `YD003` after 2 s. Both were waiting for rows that other transactions were changing.
In the fourth, the host took 15 to 21 cores for the first half minute. The breaches that were looked at are writes that got `40003`, and one of those came 0.28 s after its limit, where the checker allows 0.25.
The checker puts every breach outside the faults' own times. The 215 errors that it counts during `damage` were 47 of `40003` and 168 of `YD003`.

The likely cause is a machine that was short of cores, since the two runs that lost none passed, with no write over 0.43 s.
**That is not proved.** 0.6.0 was not run beside them, and the records were not kept, so the breaches were not matched with the stolen seconds. The damage faults have not passed on this build.

The fourth run did reach the new repair: 27 lines of the projections' logs have the word "repaired". One request got `XX001`, during `damaged-donor`.
Another tester found that this check allows `XX001` from a damaged projection until it rebuilds, which it now may never do. So that rule is looser than it was.

## The list of promises

[The list](../tests/outside/promises.md) gains P278 to P290, for excuses, repairs, duties, sign-on, locks and results that wait. The tests were matched to them by name, and were not read or run.
P270 now says that `CREATEROLE` only tightens other roles' limits, and P3 mentions the excuse.

## Not tried

The build predates 6871bd2e, which changes how an archive's short parts are read.
The runs used no excuse, advisory lock, token, client certificate, site label, row security, backup or archive.
