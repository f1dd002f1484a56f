# Storms, and SQL on caches in the simulator

Two kinds of run that only testers had made are now the project's own.

## Storms

`tests/faults --frail` overlaps its faults, and its power cuts undo unsynced sectors. It uses that suite's load and checker, since a second pair would have to be kept true as well.

Its first runs broke no rule on writes or answers. They showed three faults of the checks:

| What showed | Cause | Change |
|---|---|---|
| A debug build ended a connection with no fault | The shadow of a speculated commit compared its own rows, where the leader had also rebased one | It compares the entry's. The runner now fails on any node's panic, which it had seen only if no fault was under way |
| A `synced` role's `AS OF` got `YD003` | Its disk was slow or full, and the log was away too. The manual allows that | Excused at the wait limit while its own disk is so, in these runs alone |
| `40003` came before the wait limit | A sick projection sent away a repeat that had found its outcome | It is judged as the `57P01` that it stands for. A run without storms met it too |

**Not moved:** failing syncs, lost unsynced names, clocks, and faults of archives, caches and members. `tests/outside` and the simulator have those, though `tests/outside` does not overlap them.

## SQL beside trimming

Seeds from 3000000000000000 give SQL sessions a trimmed log, and two in three have caches. A fetch that has failed with cause now explains a `YD003`, as it does without SQL.

Two of the first 500 seeds gave a `40001` that the check could not explain. Both times the result had really changed, so the check now knows of them:

- Two tables swapped names after a `diff()`, which would then be refused.
- A long result was cancelled, perhaps after its first rows had left, and its table was then written.
