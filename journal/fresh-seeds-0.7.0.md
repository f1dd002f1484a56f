# Fresh seeds before 0.7.0

**The problem.** The release needs 20,000 fresh seeds to pass with SQL, and as many without. A few SQL seeds in each 1,000 failed, and the checks were blamed. Three planted bugs were missed.

## What a seed costs

These are seconds of processor time on a crowded machine, from 20 to 40 seeds each.

| Seeds | Seconds |
|---|---|
| Without SQL: plain, with witnesses, broken links, repairs or excuses | 0.35 to 0.85 |
| With archives, or with sites | 1.3 to 1.4 |
| With caches | 4.2 |
| With SQL, also while records of reads leave | 0.8 to 1.1 |
| With SQL on a trimmed log | About 5 |

The profile is flat, and nothing was made faster. The largest single cost was the copy of a disk that checks a sync, at 23% of one sample with SQL and 3% of one without.
`daybook sim --sql` draws all of its seeds from one range, and a run without SQL nearly always falls in that of archives. A campaign should name a first seed in each range.

## Planted bugs

Seeds are counted from 1000000000700000, and each one passes without its bug. The other planted bugs were not hunted again.

| Bug | Seeds | What it needed |
|---|---|---|
| `sql-stored-error-out-of-place` (W233) | 208 | [The ambush](bugs/W233-repeat-gets-error-out-of-place.md) |
| `sql-policy-hides-good-rows` (W232) | 27 | Nothing new |
| `sql-view-quotes-hidden-row` | 135 | Nothing new |
| `sql-held-reply-outlasts-revoke` (S96) | 14 | Late Syncs on queries of the past. Late Syncs on mostly present queries caught nothing in 24 seeds |
| `sql-error-displaces-savepoint` | 323 | An earlier savepoint of the same name, to which a client could return |

## The campaign

It ran while the code changed: 12,142 seeds with SQL, of which 833 had a trimmed log, and 5,843 without. Eight and three failed. The last 980 and 720, on nearly the final simulator, all passed.
A seed replays only on the source that it failed on.

| Seeds | At fault | Cause |
|---|---|---|
| 1021672982492796, 2181851673271387 | The system | [R148](bugs/R148-unseen-error-conflicts.md) |
| 276589366004059, and the older 614 | The system | [R149](bugs/R149-long-entry-asked-for-too-late.md) |
| 135579167915043 | The system. **Open** | [R150](bugs/R150-trims-by-replaced-settings.md) |
| 155705221842716 | **Open** | It missed the bound on catching up. Its fetch stood still for over 2 s, with a round trip of 1.17 s that it had timed during the faults. That is suspected, and not confirmed |
| 1022484228084013, 1139876404647067 | The check | The horizon passed a long result whose first rows had left |
| 1271366756095394, 1232823155326244, 1053678348469376, 2090496477978669 | The check | A result or an error had waited a second, and was rightly withheld for an altered policy or a lost privilege. After a commit, that is `40003` |

Both open seeds are among the 1,620 that ran in the range of archives.

**The ambush's false alarm.** The model took an `ALTER POLICY` with the same condition for no change. From another time zone it is one, which a script confirmed. The model now keeps the zone.

## A stress run

Most failures with SQL needed a result to wait for over a second. So 3,579 more seeds ran with a temporary change: long outages and wait limits, more changes of access, and in half of them late Syncs on all kinds of work. Sixteen failed.

| Seeds | Cause |
|---|---|
| 1067195385266403, 1185633345432387, 1158073075317349, 1270910187724937, 1079963472258462, 1174733434513278 | The third fault of R148. Three were traced, and all pass now |
| 1016430665805774, 1239933956257718, 1247306831496407 | The check went by a result's tag, which may leave long after its last row. All pass now |
| 1064139157187148, 1174891994904580, 1184570224915890, 1087673834669867 | The check missed a commit that wrote only its request's outcome. Two were traced, and all pass now |
| 1098145691680538, 1064832150539194 | **Open.** A lock's rows were withheld with `40000`, for which the check knows no cause. The manual gives that code when such an error costs a savepoint command |
| 1174733434513282 | **Open, and not traced.** A query of the past under a policy got `42501` with no cause that the check knows |

The usual seeds can meet those last two kinds too, but much more seldom.

## The release's campaign

It ran once, on the release's binary, whose code is that of b28e1a75. **Five of 40,000 seeds failed, so the goal that all pass is missed.** None of the five is a lost write, a wrong answer or a leak.
The code was frozen, so neither the system nor a check was changed, and all five still fail. A tester, a model, traced them.

Each range ran from its own start plus 12410141300, with no seed left out.

| Range | First seed | Ran | Passed | Failed |
|---|---|---|---|---|
| Plain | 12410141300 | 14,000 | 14,000 | 0 |
| Witnesses | 1012410141300 | 1,500 | 1,500 | 0 |
| Caches | 5012410141300 | 300 | 300 | 0 |
| Broken links | 7012410141300 | 800 | 800 | 0 |
| Sites | 9012410141300 | 400 | 399 | 1 |
| Repairs | 11012410141300 | 800 | 800 | 0 |
| Excuses | 60012410141300 | 700 | 700 | 0 |
| Archives | 100012410141300 | 1,500 | 1,500 | 0 |
| **Without SQL** | | **20,000** | **19,999** | **1** |
| SQL | 1000012410141300 | 13,000 | 12,996 | 4 |
| SQL, while records of reads leave | 2000012410141300 | 6,700 | 6,700 | 0 |
| SQL on a trimmed log | 3000012410141300 | 300 | 300 | 0 |
| **With SQL** | | **20,000** | **19,996** | **4** |

No seed met R150 or missed the bound on catching up. That does not close either, since each had been seen only once in 1,620 seeds with archives.

| Seed | At fault | Kind |
|---|---|---|
| 1000012410144367 | The system, R153 | A needless refusal of one statement, in a transaction that had to fail |
| 1000012410149083 | The check, and R153 | A rightful refusal, in an earlier statement's place |
| 1000012410145977 | The check | A cautious refusal, sooner than the check allows |
| 1000012410153894 | The system, R154 | A rightful refusal with the wrong code |
| 9012410141589 | The system, R155 | A missed bound |

### 1000012410144367: a later statement's denial

The clerk pipelined a count of `b`, a join with `a`, and `COMMIT`. The count's result was held for 1.1 s, and meanwhile she lost `SELECT` on `a`. She got "permission denied for table a" in place of the count.
`Work::check_held` gives one error for all the held statements, and does not say whose it is. So it takes the place of the first, and the read log records the refusal against that statement. Giving the results before the denied one would end this.

Real processes of 0.7.0 and 0.6.0 do the same. Send `BEGIN`, and then execute a query of `b` with no Sync. Revoke `a`, wait 1.3 s, and send a query of `a`. After a wait of only 0.2 s, the error is in its right place.

### 1000012410149083: `40000` for a withheld error

The clerk sent an `INSERT`, a `RELEASE`, and an `UPDATE` that would take a 1 below the limit of 0. The answer took 1.7 s, while the request's id was being reserved, and a policy was altered meanwhile.
The manual withholds such an error. The `42501` took the place of the `INSERT`, as in R153, and so cost the `RELEASE`, which makes it `40000`. The check knows no cause for that code at all, as in two seeds of the stress run.
The trace shows the wait, the change of policy and the `42501`. That the `UPDATE`'s error was the one withheld is inferred from the rows and the source.

### 1000012410145977: an error behind a long result

The clerk fetched a row of 270 kB, and then inserted a key that was taken. A policy was altered before the answer left, 65 ms after the request, and she got `42501` in place of `23505`.
`clear_output` checks all that follows the first 256 KiB of output, however soon it leaves. The check allows a withheld error only after a second, and the manual too names only that case.
This cause is read from the source, and was not confirmed on real processes.

### 1000012410153894: the horizon passes a repeat

An earlier try had read a view that filters, and had then failed with `42501`. The repeat was given the stored rows. The horizon then passed them, and its next statement got `40001`.
The stored rows are rightly withheld by then, and it seems that the transaction runs again and takes that for a changed result. The manual gives `42501`.

Real processes of 0.7.0 and 0.6.0 do the same, and the next try gets `42501`. With a view that does not filter, the repeat gets its first error. If the first try had committed, the repeat rightly gets `40003`, and the row is written once.

### 9012410141589: 19 feeds on one replica

Of 48 projections that are paused at random, no replica may feed more than 18 for over a tenth of the time. One fed 19 for 1.3 s of the 10.
It had its full share of 16 when three more came to it from the leader, within 150 ms. The suspicion, which is not confirmed, is that they chose by old counts and then had no reason to leave.
Real processes have [missed the same bound](../docs/performance.md).
