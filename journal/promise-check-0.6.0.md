# The last check of 0.6.0

Every tester was a model. The product's code last changed in 11f30270. Unless said, a run shared 32 cores with much else, and so judges no time.

## Testers

| Tester | Part | Finds | Not in 0.5.0, or not before that change |
|---|---|--:|--:|
| `core4` | Every promise, and full disks | 6 | |
| `clients4` | Drivers, views and dumps | 12 | 6, and a form of one more |
| `operator4` | The upgrade, archives and tools | 4 | 1 |
| `sqlfix4` | Pooled arguments, moved snapshots and stamps | 10 | 8 |
| `archfix4` | Turns, keys, sweeps and `restore` | 6 | 3 |
| `logfix4` | Votes, shedding and lone replicas | 3 | 1 |
| `queryfix4` | Views, work in parts and reruns | 9 | 8 |
| `lastfix4` | Floors, full archives and mending | 3 | 2 |

None lost an acknowledged write. Two fixes were undone for their finds: R107's, and the wider one of S78.
No tester tried W232, R130, or the mends of the last two testers' finds.

## On the final code

| Run | First seed | Size | Result |
|---|---|---|---|
| `tests/outside`, 5 + 12 at 25,000 a second with the three failures, on a nearly quiet machine | 399961597 | 118,406 requests, 1,371,059 entries | Every rule held |
| A tester's storm, with lost unsynced writes and a serial replay | 2176825381 | 68,994 requests, 21 faults | Nothing lost or wrong. It **flagged** 98 `40001`s. I had put `BEGIN` around its pipelines, which its checker still takes for one piece. The three that it printed were those |
| Seeds without SQL | 37427103100000 | 19063 | 3 **failed**: two missed the bound on catching up, and one an entry's time |
| Seeds with SQL | 1101851959100000 | 5205 | 4 **failed** |
| The same, with old reads | 2087479256800000 | 4894 | 4 **failed** |
| The same, on a trimmed log | 3106803338500000 | 1176 | 3 **failed** |
| `--all`, in a release build | | 1389, with a few still running | One **failed**: `mending_stalls_both_archives` passed the runner's 300 s at a load of 240. In CI it passed, in 320 s |
| Every control | | 1,230 | Two **broke**: that script, and `damaged_leader_keeps_empty_replica_out`, whose set-up is mended |

The seeds were still running, so none of these counts is the 20,000 that a release should pass. [W233 and R131](bugs/W233-repeat-gets-error-out-of-place.md) have the failures. Planted bugs were not run.

## On earlier builds

| Run | Build | Size | Result |
|---|---|---|---|
| Storms 94101 to 94104 | d449333e | 303,867 requests, 254 faults | No flag |
| `tests/outside`, seed 94177 | d449333e | 90,272 requests | **Failed** on timing, connections and records lost with a failed disk. Not traced |
| Six upgrades from 0.5.0 under load, each with a way back | d449333e | About 61,000 transfers | H65, and nothing lost |
| The project's storms, with every fault at once | Several | Six runs | All **failed** as run, on waits or on faults of the rig. No rule on data broke in the five that were checked |
| Seeds with SQL | d449333e to 58f59736 | 17,872 | 26 **failed**: R127, R93, four wrong checks, and four of R131 |
| Seeds without SQL | The same | 9,404 | One **failed**, on a wrong check |
| The timed scripts | 58f59736 | 348 | One **failed**: `upgrade_sleeps_after_outage` took 8.3 s against 8 |
| CI | a956ae78 | | **Failed**: R93's fix had broken R90's, and `each_release_is_trimmed` |
| CI | 11f30270 | | **Failed**: a type in `tests/faults`, and that script again. [Both are mended](changed-tests-0.6.0.md#after-that-review) |

## Cost

The main job, three runs of each in turn, on a machine of its own with 32 cores: `scripts/benchmark --rates 25000 --seconds 20 cost`, and `--rates 300000 --seconds 8 ladder`. No request failed, and no answer was wrong.

| | 0.5.0, 7dd75af | 0.6.0, 2807b51d |
|---|---|---|
| At 25,000 a second: the median write, ms | 3.3, 3.24, 3.58 | 3.95, 3.7, 4.09 |
| The slowest 1% of writes, ms | 8.47, 7.16, 8.91 | 9.13, 7.96, 9.62 |
| The slowest 1% of lookups, ms | 5.56, 4.86, 5.4 | 5.94, 5.3, 6.09 |
| Projections' CPU for a transaction, µs | 399, 393, 394 | 414, 418, 418 |
| The leader's, µs | 62, 62, 60 | 59, 60, 59 |
| At saturation: transactions a second | 136,560, 140,600, 138,415 | 130,640, 133,733, 130,587 |

## Leads

Seen once, or only read.

- Writes of one busy row with a limit of 1 s got `40003` after 2 s, in a storm on a busy machine.
- `status --wait 60` failed after paused log replicas went on beside a full read log. It did not recur in 23 runs.
- A full bucket stayed stopped with 9 MiB free, perhaps because a new uploader writes all unjoined entries again.
- An encoded parameter name in a URL with two `host=`, such as `%70ort`, is now refused.
- After most replicas reboot, one hung disk blocks elections, and `status` blames the network.
- A slow peer of 0.5.0 may vouch for entries that it has not synced.
- A view's own cast of an output can quote a hidden row's value.
- `identity_leaves_the_queue` fails on a starved machine.
- The known failures in the README of `tests/outside` were not run again. Some have since been fixed.
