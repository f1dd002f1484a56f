# The fourth check of 0.7.0's promises

A tester, a model that wrote none of the code, tried the handover for a broken link, the closing of idle connections, and the shorter wait of `REVOKE`.
It then recorded clients under faults with `tests/outside`. Its debug build had those three changes, but not the waiting of batches. Only the second outside check used a later build.
The load average was 80 to 280 on 32 cores, so the times are rough.

## Found

No write was lost, no answer was wrong, and no revoked role was answered.

| What | Kind | In 0.6.0 |
|---|---|---|
| A site whose link broke waited 2.5 to 3.4 s in five of the trials that followed an earlier break, where 3 s is promised. The first break in a cluster cost 0.9 to 1.7 s. The likely cause is that a projection waits twice as long as its slowest poll of the last minute before it complains. That was not confirmed | A missed bound | The site stops |
| When every link was cut, all four projections shed their clients 0.8 s later, for 0.2 s. Three did in the second run. The manual allows a third. Each probably still counted its peers' last good reports, which live for a second | Needless `57P01` | The same rule; not tried |
| Only the projections' links between two sites broke, and the third site was 90 ms away. There were three changes of term before the lead rested there, and one site waited 5.3 s | A slow recovery | Not tried |

[One changed test](changed-tests-0.7.0.md) is a little looser, and one new check is wider than the manual.

## What held

| Trial | Result |
|---|---|
| A `REVOKE` or a new horizon beside a projection that was cut off, deaf, mute, paused, restarted, briefly back, just healed, or given its answers 11 s late. Also with a handover, a killed leader, and that projection on 0.6.0. A `synced` role asked it throughout, in and out of transactions | In 13 trials, no request that was sent after the call returned was answered. The closest was sent 0.31 s before |
| The time of those calls | 6.2 s after 4 s of silence, under 0.2 s after 11 s, and 10.3 s after a handover |
| 17 breaks among three sites: either link, either way alone, with the heir killed, and with the stranded projection restarted | Every site served again, and only the restarted projection's client saw an error. Every fresh read had all earlier writes |
| The whole log killed for 16 s, while one projection restarted | The other two kept their idle connections |
| Fourteen writes, a second apart, on a deaf projection | The two that committed got `40003`. The twelve that got `57P01` wrote nothing. An open transaction stayed, and committed afterwards |

## The first outside check, which failed

It ran with seed 29215, four projections and `--writes 100 --reads 80 --clerks 15 --keep 10 --verify`. The faults were `bridge`, `kill-leader`, `cut-projections-from-log`, `kill-projections`,
`cut-leader-with-projections`, `cut-projections-from-leader`, `lose-readers`, `pause-projections`, `cut-every-link` and `lead-and-kill`. That took under three minutes, for 83,432 requests and 31,639 entries.

Every rule on writes, answers, access, records of reads, folders and the restore passed. Five on waits and connections failed.
Of the breaches during a fault, all but one came in the first four, while the median write took 0.1 to 0.9 s. It later took under 0.1 s.
To trace that, 0.6.0 ran the first four faults with the same seed, and then both builds ran side by side, with seed 29252 and a calm spell.

| Breaches | This build | 0.6.0, later | This build, side by side | 0.6.0, side by side |
|---|--:|--:|--:|--:|
| `bystander-connection` | 84 | 71 | 77 | 106 |
| `connection` | 23 | 0 | 103 | 309 |
| `timing: available` | 54 | 0 | 154 | 99 |
| `timing: bystander` | 72 | 1 | 137 | 52 |
| `timing: wait-limit` | 76 | 1 | 144 | 110 |
| `judged-something` | 0 | 0 | 1 | 5 |

Side by side, both failed with no fault too, and their median writes took 0.30 and 0.35 s. So the busy machine is the likely cause.
These runs say nothing for P54 to P56 or P62, which need a quiet one.

## The second outside check, which failed three times

A later build ran with seed 7175, at a load average of about 80. It had the same rates and faults, plus `--shops 10`, `reboot-all-lose-readers` and `stop-deaf-projections`.
That took under four minutes, for 133,312 requests and 42,442 entries. All other rules passed, those on bystanders, wait limits and the records of `strict` reads among them.

| Rule | Its one breach | Trace |
|---|---|---|
| `read-log-keeps-all` | A `batched` role's `YD001` has no record | Its projection lost its disk just afterwards, and a gap covers it. That is the known shortfall of P87 |
| `known-error` | A transaction that only reads got `YD002` | Its snapshot was where its projection was paused for 13 s, and the horizon passed that. P12 allows this if its results would differ, but the record lacks its earlier statements. The checker allows no `YD002` there, so keep more history than a pause lasts, or teach it |
| `timing: available` | A write to a busy row got `40003` at its limit of 2 s, between faults | Not traced |

## Other failed runs

Four runs of the trial of `REVOKE` stopped on mistakes in its script. One connected while the projection was still shedding, and two called `advance_horizon` with `SELECT`.
The fourth restarted a replica from a thread whose end killed it. Each case ran once that was mended.

## Not tried

A broken link beside a leader of 0.6.0, large entries, caches or a reboot. Clocks that run at different rates. A real pool. Real power cuts, archives and trimming.
The scripts' relays cut no link between two projections, so only the outside check did.
