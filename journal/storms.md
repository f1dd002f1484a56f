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

## Tempests

`--exposed` adds wrong clocks, failing syncs, and faults of archives and members, on a trimmed log. It is a class of its own, so that the storms of a seed stay what they were.
`scripts/test` runs each new fault alone. Overlapping them is left to the long form, since a seed does not fix the timing, and open bugs could then fail the run.

The checks learnt three things, each only while such a fault is marked:

- A projection whose sync fails reports `failed`, and may then give `57P03`, or an early `40003` for a write in flight.
- Beside a wrong clock, an entry's time may be 125 ms beyond the median of the log's clocks.
- A gap's ends move with its projection's clock.

| Run, on 5 + 3 processes and 0.6.0 before its last fixes | Result |
|---|---|
| Seed 11, 10 tempests, load average 270, on a shared disk | No rule on data broke. Four `synced` reads waited over 1 s for their records with no stalled disk; the disk was not measured. One batch of two statements took 2.03 s with a limit of 1 s. The manual gives each statement its limit, and the check only the batch |
| Seed 12 | The harness hung: `renew` needed a node that had ended, and nothing started it. Healing now goes on while commands run |
| Seeds 13 and 14, 22 tempests, in memory | They showed the first of the three. With that known, both records pass |
| Seeds 15 and 16, 16 tempests, a later debug build, load average 240 | No rule on data broke. Eleven answers came over a second after their limit; those that were read came from a projection that answered `/health`. That is not traced. A replica's disk was filled as it started, and it refused to go on without its marker. The rig had filled the marker, which is in memory, and now spares it |
| Each fault alone, ten runs of seed 1 on debug builds | All passed |

**Not moved:** lost unsynced names, caches, backups, and clients of a projection that joins.

## SQL beside trimming

Seeds from 3000000000000000 give SQL sessions a trimmed log, and two in three have caches. A fetch that has failed with cause now explains a `YD003`, as it does without SQL.

Two of the first 500 seeds gave a `40001` that the check could not explain. Both times the result had really changed, so the check now knows of them:

- Two tables swapped names after a `diff()`, which would then be refused.
- A long result was cancelled, perhaps after its first rows had left, and its table was then written.
