# Second promise check of 0.5.0

By the `t-promises` tester, a model, which wrote none of the code. A release build of `ec33016e`, as 5 + 12 processes on 28 cores of a shared machine.
At most two clusters were under load at once. Every run but 2 had two archives in folders, a snapshot 15 s after each last one, and log replicas that keep 1 MiB.

**No run showed a lost write, a write saved twice, a wrong answer or a leak. Runs 3, 4 and 5 failed,** on rules about time and on shed connections.
Every run is listed. None of these five was repeated.

| Run | Seed | Load average | Faults | Requests; entries | Last floors | Flagged |
|---|---|---|---|---|---|---|
| 1, 25,000 writes a second | 31265 | 13 to 19 | The requirements' 3 | 130,295; 1,379,227 | 1,119,035 to 1,338,132 | **Passed.** 2,849 entries discarded; 1,221,967 caught up in 0.83 s, against 2.72 |
| 2, `tests/faults` | 21300 | 29 to 94 | 36 | 1,181,323; 362,743 | No archive | **Passed.** All 408 catch-ups met the bound |
| 3 | 31842 | 19 to about 50 for 30 faults, then over 90 | 36 of the 64 | 1,191,223; 987,785 | 870,127 to 969,062 | `available` 1,792, `bystander` 444, `wait-limit` 209, `connection` 131, `wait-for-record` 63 |
| 4 | 21817 | 94 to 150 or more | 16 more | 497,174; 201,431 | 106,882 to 149,966 | `available` 2,321, `bystander` 998, `wait-limit` 356, `connection` 281, `wait-for-record` 16 |
| 5 | 21087 | 77 to 150 or more | The last 9 that run 1 lacks | 237,132; 262,159 | 90,857 to 223,063 | `bystander` 1,243, `available` 1,202, `wait-limit` 408, `connection` 212, `wait-for-record` 9 |

```sh
run() { python tests/outside/local.py --daybook "$DAYBOOK" --dir "$dir" --seed "$seed" --projections 12 --verify --trim 1 "$@"; python tests/outside/checker.py "$dir/record"; }
usual="--bench 1000 --clerks 120 --holds --imports"
run --bench 25000 --connections 3000 --no-backup --faults discard,crash-in-catch-up,third-failure  # 1
python tests/faults/runner.py --dir "$dir" --seconds 0 --probes --seed "$seed" --faults usual reads lose_readers reboot_all_and_lose_readers  # 2
run $usual --faults reboot-all-lose-readers,cut-projections-from-leader,majority-forgets,storm,full-log-disks,slow-disks,failed-syncs,lose-readers,riddle,old-disks,damaged-donor,replace-leader,empty-disks,replace-projection,leader-clock-ahead,renew,pause-projections,bridge,kill-projections,fall-behind,lossy-links,stop-leader,projection-clocks,slow-quorum,mute-leader,narrow-projection,hung-follower-disks,slow-leader-disk,full-disks,narrow-leader,reboot-all,stutter-leader,reboot-all-lose-two,cut-projections-from-log,pause-leader,slow-log-disks  # 3
run $usual --faults kill-all,pause-logs,deaf-leader,hung-projection-disks,slow-leader,calm,stop-deaf-projections,cut-every-link,handovers,cut-leader-with-projections,lead-and-kill,cut-leader-from-followers,kill-leader,hung-leader-disk,full-projections-paused-log,empty-projection  # 4
run $usual --faults stop-projections,slow-projection-disks,damage,slow-quorum-restarts,lead,cut-projections,kill-followers,stutter-logs,leader-clock-behind  # 5
```

Run 4 had only the check's own clients: its background load got `40003` while preloading, and ended. `local.py` does not notice that.

## The 9,685 flags

| | Flags | What the records show |
|---|---|---|
| A | 65 | **The wait limit is still passed by a second on `slow-disks`,** at a load near 30. 63 requests ended for their record, up to 1.03 s late. Twelve were single reads by a `synced` role, the longest 5.97 s at a limit of 5. Two other writes were late. `0d365c26` took that second out of the manual. `wait_for_records` still calls `begin_output(LEAST_WAIT)`, which can leave one: that was read, and not proved |
| B | 77 | Requests on healthy projections timed out soon after `slow-disks`, and during the `failed-syncs` that followed. That fits the known backlog of the busiest rows. The two faults were not run apart |
| C | 15 | During `narrow-projection`, requests on other projections met a limit of 2 s, at a load near 50. It is not among the known failures, and its cause was not found |
| D | 9,528 | All came after other builds began on the machine, at the lowest priority, when up to 350 threads were ready to run. Projections said that they were too slow, and shed clients. 25 are like A, for `strict` readers, in `full-projections-paused-log` and `slow-quorum-restarts` |

Of the 7,034 writes that `bystander` and `available` flagged, 93% had a key among the eight busiest, against 43% of all writes.
D fits a lack of cores, but **no quiet run confirms that.** Its worst stretches also had snapshots that took 22 to 55 s in place of about 7, so these runs do not show that a snapshot holds up no write on a busy machine.
For run 3's last 6 faults, and those of runs 4 and 5, only the rules about safety mean much.

## Promises

"Held" means only that these runs found no breach.

| Promises | Result |
|---|---|
| P54 | **Broken** (A), now against the manual too, and under D |
| P55, P62, and no failed write in P73 and P74 | **Broken under D,** and P55 twice under B. P55 and P62 held in runs 1 and 2 |
| P56 | **Missed** (B, C, D) |
| P96, P121 | A leader that is cut from all projections stopped writes for 0.28 s, where it was 2.10 s, and no request failed |
| P85 to P87, P93, P155 | Held, also when projections and two log replicas lost their disks as every node restarted. No gap blamed witnesses |
| P152, P153, P163 | Held while the archives answered. All 64 comparisons of folders passed, with the keys |
| P158, P159, P162 | 16 snapshots were judged, and covered every earlier position. Eight restores gave the right rows and hashes: six from snapshots, four of those with `--leave-log` |
| The others that these rules check, with P64 and P65 | Held |

Not run: `edges.py`, `probes.py`, `distant.py`, large entries, builds of indexes, interrupts, upgrades, power cuts, S3, any fault of an archive, the loss of most witnesses, schemas and `pg_dump`.
So these runs could not meet the README's known issues of trimming, or its wrong answers with several schemas on the path.

## The checker

`--trim` and its three rules are new, and nobody else has reviewed them. No rule was loosened. `tamper.py` caught an alteration for each new rule; its other cases were not run.
P151 to P170 are new. P1 is now marked as stronger than the manual, which needs an archive and its key for what was trimmed.

Three trials of it came first, with a debug build of `a28d49f8` on 5 + 3, and all failed.
Seeds 30144 and 21722 each broke `hash` twice, since the checker had not kept the hash of the restored position. That was mended.
Seed 21722 then passed `hash`, and got `connection` 181, `available` 5 and three missed catch-ups, the worst of 55 s, at the lowest priority under a load over 100.
Run 3 had the same four faults, and none of them was flagged.

`930d9c59` was read, and not run. It is as strict: it adds one wait, for a small part before the outage, and changes no assertion, limit or seed.
The outage can no longer begin before the first small part, as it did by chance.
