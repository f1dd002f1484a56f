# What was checked for the release of 0.7.0

The Rust sources are those of `b28e1a75`. [The promises](promise-check-0.7.0.md), [the fresh seeds](fresh-seeds-0.7.0.md) and [the figures](figures-0.7.0.md) have their own pages.

| Check | Result |
|---|---|
| `scripts/test`, in a clone | It failed one script at `b28e1a75`, [whose set-up was wrong](changed-tests-0.7.0.md#a-caches-script-that-failed-in-ci). With that replaced, every part passed at `9a07e8ac` |
| The rolling upgrade from the real 0.6.0 under load, and back | Passed in both runs |
| `scripts/demo`, in a fresh clone | It gave its whole tour |
| `cargo install --git`, from a local URL | That binary recorded the stored cluster, and ran the main job in the check of the promises |
| `scripts/release` | **It made no package** |
| The 357 timed regression scripts, on the installed binary | **Four failed,** 345 did as expected, and the rest had not finished when the run was stopped |

## The package

The training cluster of the profile-guided build was given ports that a test was using, so two of its nodes could not start. The script then waited without a limit.
Those two were started apart, and were stopped only after the others. The profile could not be merged, since one of its files was cut short, probably by a node that was still writing it.
The script was not run again. It would also have packed nothing unless the four scripts below had passed.

## The timed scripts that failed

They ran eight at a time, beside the whole test suite and two builds. The load average reached 230. The last one below ran alone, after most of that work had ended.

| Script | What it showed |
|---|---|
| `old_passwords_hold_up_logins` | A cancel came too late, and the write succeeded |
| `slow_leader_after_false_alarm` | Its set-up waited 60 s for an election |
| `identity_leaves_the_queue` | 153 transactions met the wait limit, and 46,482 committed |
| `unfinished_http_requests` | A client that reads nothing still had a log replica's socket after 35 s |

To look for a regression, each was then run once on 0.7.0 and once on 0.6.0, on a calmer machine. All eight runs passed. That does not explain the failures, and none of them was traced.
