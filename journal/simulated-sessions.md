# Sessions in the simulator

**Problem.** Nearly all of 0.4.0's bugs were above the simulator's line, and most needed two things to meet: a cursor and a `REVOKE`, or a retry and a late record.

## Choices

| Question | Built | Not built, and why |
|---|---|---|
| Who gives turns? | One runtime for each projection process. The world gives it 1 to 8 turns between events, and a kill drops it | One for the whole cluster would need every task labelled with its process, for kills, pauses and clocks |
| Where do clients live? | Outside the processes, behind channels, so that a retry outlives its projection | Inside, as the core's clients do. No retry could cross a crash |
| What knows the answers? | A model of two tables, whose statements bind under every schema that clients can make | A replay on a second real engine would take any SQL, but share its mistakes |
| Which entry is whose? | `daybook.person` names the request, in entries and in records of reads. The reason names the try | A request id on every write would leave out the main job's path, which has none |

## What the seeds found

The first 1,069 found [an unseen error that failed its request](bugs/unseen-error-fails-request.md) and [a repeat that was told of a failure](bugs/stopped-repeat-told-failure.md).
A campaign from 1000000009000000 had time for 5,694 seeds of the 20,000 wanted. Its first 5,500 were 6.1 simulated hours, with 2.9 million answers and 102,000 faults. Seven failed:

| Seed's last digits | Cause |
|---|---|
| 0860 | [A leak](bugs/repeat-shows-revoked-past.md), now fixed |
| 3461 | [A reader got `40001`](bugs/reader-error-becomes-conflict.md), now fixed |
| 0648, 3380 | The client took an error after its last answer for that of a `SAVEPOINT` which it had not sent |
| 1400 | The check wanted the privileges of an unanswered `AS OF` to last until the commit |
| 1522 | The check missed damage to a stopped projection's disk. It now sees that, and requires a gap |
| 1879 | The check counted a record that an old disk had taken against a later one |

Wrong guesses in the first checks: a request that committed twice had outlived its id, since a lone replica's clock jumped 397 days. Ids now last 1,000 days here.
And records were counted by request, so one projection's stood in for another's.

## Planted bugs

Seeds needed from 1000000000700000, each counted only if it passes without the bug:

| Seeds | Bugs |
|---|---|
| 1 to 5 | `commit-hides-lost-transaction`, `new-index-hides-history`, `old-owner-keeps-access`, `repeat-shows-rows-unrecorded`, `skipped-rows-unrecorded`, `wait-on-the-shared-thread`, `error-displaces-savepoint`, `canceled-request-keeps-error`, `error-hides-commit` |
| 13 to 64 | `drivers-query-moves-position`, `feed-misses-altered-columns`, `fetch-reports-other-position`, `held-cursor-false-position`, `token-hides-own-write` |
| 112 to 625 | `cursor-outlives-revoke`, `held-cursor-other-row`, `cursor-outlives-snapshot`, `copy-across-schema-change` |
| Not in two minutes on two cores | `truncate-passes-lock`, `cancel-breaks-other-cursor`, `repeat-does-not-wait` |

This is no sample of the old bugs. They were chosen as within the clients' reach, and the clients and checks were written knowing them. Each hook undoes a fix, or the part of it that one line can.
Drawing many themes at once left several uncaught in their first hundred seeds or so. So three seeds in five now cross one kind of work with one upset, and some have a wait limit of about one commit.

A hook is a constant `false` unless the feature `planted-bugs` is on. The main job was not timed again.

## A second look at the checks

| Check | Finding |
|---|---|
| The correction for 1400 | It also spared a query with a token. Narrowed to `AS OF` |
| That for 1522 | One lost write anywhere excused every projection's gap. Now only its own machine's, which is still more than the manual allows |
| That for 1879 | Right, though an excused record that commits after all counts twice |
| Ids of 1,000 days | They hide no second commit, but no seed tests an id's expiry |
| `40001` and `40003` | Any fault excused them, even for a plain reader, and a feed's repeat could always get `40003`. Both narrowed |
| Still loose | `40001` needs no result to have changed. Any fault excuses `YD003`, `58030`, `XX001` and a writer's `40003`, on every node and for the whole run |

About 6,500 more fresh seeds ran, over four builds. Three failed, and a fourth ended its run with what looked like the same overflow, on a build without that fix:

| Seed | Cause |
|---|---|
| 1000000021000933 | [A reader got `40001` for a late record](bugs/unseen-error-fails-request.md). Only the narrower check sees it |
| 1000000021001668 | [A stale argument of `EXECUTE`](bugs/execute-argument-is-stale.md) |
| 1000000022001755 | The check was wrong. `YD002` is no outcome, so a stalled try may overtake it. I first blamed a stale snapshot, but a test of that passed with no fix |

The three planted bugs that were missed each needed a client to ask at one moment:

| Bug | What was added | Seeds |
|---|---|---|
| `repeat-does-not-wait` | The world itself tries a read on a projection that lacks a `REVOKE` which has returned | 83 |
| `cancel-breaks-other-cursor` | A cancel that is too late for its statement now reaches the idle session | 234 |
| `truncate-passes-lock` | Each commit is checked against the tables that idle clients have locked | 691 |

The earlier hunts were short, so they may have needed only more seeds. That was not measured.

## The campaign for 0.5.0

From 1000000040000000, at `2f7cbe00`:

| Seed's last digits | Cause |
|---|---|
| 01073, 03795, 16571 | [An id with an outcome was called free](bugs/ended-request-called-free.md), now fixed |
| 06655 | The check was wrong. It forgot that a savepoint outlasts `ROLLBACK TO`, so it took a reservation for a failure. The `ROLLBACK` was not recorded in time, and the client took the next id |
| 10300 | The check was wrong by 0.4.0's manual: a repeat's feed is withheld for the loss of any table. Our shorter manual had lost that rule, and has it again |

An error in a savepoint now bars its own id, and the `ROLLBACK` after it must give that id an outcome, unless its wait ran out. Before, neither was checked.

`YD003` and a fault's `40003` now need a whole wait limit, or a projection that was unfit to serve meanwhile. `XX001` and `58030` need a fault of that projection's disk, though at any earlier time.
The 210th seed under those rules found [a reader that lost its snapshot](bugs/reader-loses-snapshot-after-wait.md).

At `63625f6c`, before those changes, every bug of three groups was caught from seed 700000:

| Group | Bugs | Most seeds |
|---|---|---|
| `reads-` | 3 | 23 |
| `trim-` | 9 | 26 |
| `sql-` | 21 | 802 for `cancel-breaks-other-cursor`, and then 102 |

### Still open

About 7,700 seeds from 1000000050000000 and 20,000 from 1000000060000000 ran under the narrower rules. These failures are the system's, so the checks stay as they are.
Each refuses or doubts, and none loses or shows anything. No fix has confirmed a cause.

| What happens | Likely cause | Seeds' last digits |
|---|---|---|
| A message ends with a query `AS OF`, behind other statements. The next statement gets `YD003` or `40003` before its wait limit is up | The limit is not renewed there | 50003989, 50004082, 50004463, 50006671, 50007178, 60000773, 60003300, 60005526, 60008182, 60012164, 60012501, 60015879, 60017160, 60018440, 60018936 |
| A repeat's held cursor gets `42501` at `FETCH`, though the role may read its table | Stored rows have `Needs::unknown`, so the loss of any table counts | 50002945, 50003950, 60006450, 60016987 |
| A query of the feed gets `42501` as it runs, though the role may read its table | The loss of any table counts for a feed too | 60017171 |

Two more failed after tables had swapped names. In 60009011 a repeat got `42501` for a query `AS OF` of a table that its role may read, whose name had since gone to one that it may not.
In 60000210 the check seems wrong: each answer came from a table that the role could then read, but the check judges the first one's privilege by the name's later table. It is unchanged.

## The campaign for 0.6.0

Of 6,321 seeds from 2064492688539507, 20 failed:

| Seeds' last digits | Cause |
|---|---|
| 39674, 39686 and 15 more | [A reader lost its run](bugs/R127-reader-outlives-its-history.md), now fixed |
| 40351 | [A moved index passed for another](bugs/R93-unrelated-change-conflicts.md), now fixed |
| 40693 | The check was wrong. A writer's later run can get `YD002` for a position that it names, as well as for its snapshot, and so lose a savepoint |
| 40397 | The check was wrong. After tables had swapped names, it judged an answer by the privileges that the name's later table had had then |

With those fixed, one of 1,626 more failed, from 2217177927287854 and 3033209825055861. In 3033209825055862 the check was wrong.
A cache's cursor read ahead and could not fetch a part, and a later `FETCH` got that `YD003`. The check wanted the fault within that statement's own wait.

The check was wrong in 2182305374485201 too. A writer was denied one table of a join, and after a `GRANT` was denied the other. The model took both errors for one result.
