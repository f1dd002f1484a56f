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
