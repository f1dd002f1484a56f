# The fifth check of 0.7.0's promises

A tester, a model that wrote none of the code, ran `tests/outside` on a release build of b910f7a9, without link-time optimisation.
It had 5 log replicas and 12 projections, 25,000 writes a second, and the three failures that the requirements name.

**The check failed, on three rules about waits.** Every other rule held: no write was lost, no answer was wrong, every folder verified, and every projection caught up within its bound.

```sh
cd tests/outside
python local.py --daybook "$DAYBOOK" --dir run --seed 1604551650 --projections 12 --bench 25000 \
  --connections 3000 --no-backup --verify --faults discard,crash-in-catch-up,third-failure
python checker.py run/record
```

## The runs

The seed was fresh. The second run was meant to trace the first on a quieter machine, with the same seed and no `--verify`. Other work began, so it had a busier one.

| | The check | The trace |
|---|--:|--:|
| Requests | 121,106 | 119,212 |
| Entries | 1,475,488 | 1,460,192 |
| Load average during the faults, on 32 cores | 60 to 81 | 47 to 77 |
| Cores that work of low priority used meanwhile, such as builds | 1 to 3 | 4 to 15 |
| Cores that the host took | 0.6 to 7.2 | 0.5 to 6.0 |
| Idle cores | 5 to 9 | 2 to 6 |
| Entries a second that a projection replayed | 338,961 | 208,692 |
| Breaches of `timing: bystander` | **60** of 56,261 | **540** of 52,607 |
| Breaches of `timing: available` | **1** of 46,218 | **74** of 47,202 |
| Breaches of `timing: wait-limit` | **2** of 112,277 | **9** of 110,311 |
| Breaches of any other rule | 0 | 0 |

Seeds of the simulator ran beside both, on about four and eight cores when each was looked at.

| The check's fault | Longest gap in acknowledgements | Longest write | Longest read | Catching up, and its bound |
|---|--:|--:|--:|---|
| `discard`, of 355 entries | 0.11 s | 2.25 s | 0.43 s | At once |
| `crash-in-catch-up` | 0.06 s | 3.72 s | 0.57 s | 1.28 s of 1.91, from 282,402 behind |
| `third-failure` | 0.04 s | 4.57 s | 0.49 s | 2.44 s of 7.42, from 1,280,197 behind |

## Why it failed

In the check, 62 writes got `YD003` or `40003`. All but one were sent in two spells of about three seconds, while a projection caught up. They were spread over all twelve projections.
The two late replies came 0.27 and 0.28 s after their limit, where the checker allows 0.25.

Every one of the 62 updates the table of accounts, most of them in its busiest rows. No write to the other table failed, and the log never stopped.
In those spells the median write to the other table rose from under 10 ms to between 40 and 93. Writers of a busy row take turns, so their queue then passed the limit of 2 s. In the same seconds the host took 5.6 to 7.2 cores.

So the likely cause is a machine that was short of cores, and the trace agrees: with fewer cores to spare, there were ten times as many breaches.
**That is not proved.** Some cores were idle, 0.6.0 was not run beside it, and 0.6.0 [passed this check](promise-check-0.6.0.md) on a nearly quiet machine.
Since then writers get their own threads later, and background work yields to them. Neither change is ruled out.

## A third run

The model that merged the work ran the same seed with nothing else on the machine, to tell starvation from a regression. The host then took 36 to 61% of the cores, so the run settles nothing.
The cluster made about 11,000 entries a second. It broke the same three rules, 1,234, 237 and 94 times, and no other.

## After the last change to the code

The same model ran the check on a release build of 62454da7, with the fresh seed 2449831264, no `--verify`, and nothing else on the machine. The host took up to 28% of the cores.
**Every rule held,** over 1,377,368 entries. The longest write took 1.98 s. That fits starvation as the cause of the three failed runs, but one pass does not prove it.

## The list of promises

[The list](../tests/outside/promises.md) gains P257 to P273, each with its tests. P267 has none, and several have a part with none.
The manual now lets a transaction that only reads get `40001` under a policy that is too new for its snapshot. That weakens P12, and is not among the agreed costs.

## Not tried

The build predates three changes, up to e55bbed4: the lookups' shared wait was taken out, and the events and the reading of certificates were mended.
The run used no site labels, events, company certificate, role limits, row security, backup or archive. It did not count how many of the recorded requests took the straight path.
