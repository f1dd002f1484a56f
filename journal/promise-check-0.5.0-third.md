# Third promise check of 0.5.0

By the `t-promises` tester, a model, which wrote none of the product's code. A release build of `e8c6eeb2`, as 5 + 12 processes on 28 cores, with the machine set aside for it.
Every run but 2 had two archives in folders, a snapshot 15 s after each last one, log replicas that keep 1 MiB, a read window of 1 MiB, and three of the twelve as caches of 16 MiB.

**No run showed a lost write, a write saved twice, a wrong answer or a leak. Runs 3 to 6 failed,** only on rules about time. Every run is listed, and none was repeated to make it pass.

| Run | Seed | Beside | Faults | Requests; entries | Flagged |
|---|---|---|---|---|---|
| 1, 25,000 writes a second | 1218 | Nothing | The requirements' 3 | 128,424; 1,370,604 | **Passed.** 2,959 entries discarded; 1,220,656 caught up in 0.43 s; floors past a million |
| 2, `tests/faults` | 8255 | Run 3 | 36 | 1,071,866; 332,662 | **Passed.** All 408 catch-ups met the bound |
| 3 | 5775 | Run 2, then 4 | 42 | 1,419,151; 1,143,668 | `wait-limit` 44, `available` 5, `wait-for-record` 2, `bystander` 1 |
| 4, four threads | 30446 | Run 3, then its checks | The other 24 | 776,291; 628,398 | `wait-limit` 6, `wait-for-record` 1 |
| 5, large entries, builds and cancels | 19036 | The checks of 3 and 4 | 8 | 184,970; 148,961 | `available` 11, `catch-up` 5, and the same 5 as `catch-up-measured` |
| 6, to trace P56 | 25571 | The last checkers; cores 66% idle | 6 | 272,180; 214,894 | `bystander` 29, `wait-limit` 3 |

During runs 2 to 4, the machine's 32 cores were 40% idle on average, and 16% at least. Runs 2 and 3 began while run 1's folders were being compared.

```sh
run() { python tests/outside/local.py --daybook "$DAYBOOK" --dir "$dir" --seed "$seed" --projections 12 --verify --trim 1 --caches 3 --read-window 1 "$@"; python tests/outside/checker.py "$dir/record"; }
usual="--bench 1000 --clerks 120 --holds --imports --shops 40"
run --bench 25000 --connections 3000 --no-backup --faults discard,crash-in-catch-up,third-failure  # 1
python tests/faults/runner.py --dir "$dir" --seconds 0 --probes --seed "$seed" --faults usual reads lose_readers reboot_all_and_lose_readers  # 2
run $usual --faults calm,narrow-projection,reboot-all-lose-readers,cut-projections-from-leader,majority-forgets,storm,lose-readers,narrow-projection,riddle,old-disks,damaged-donor,replace-leader,empty-disks,replace-projection,empty-caches,caches-alone,leader-clock-ahead,renew,pause-projections,bridge,kill-projections,narrow-projection,lossy-links,stop-leader,projection-clocks,slow-quorum,mute-leader,failed-syncs,slow-leader-disk,full-disks,narrow-leader,reboot-all,stutter-leader,reboot-all-lose-two,cut-projections-from-log,pause-leader,slow-log-disks,slow-projection,hung-follower-disks,fall-behind,full-log-disks,slow-disks  # 3
run $usual --threads 4 --faults kill-all,pause-logs,deaf-leader,hung-projection-disks,slow-leader,stop-deaf-projections,cut-every-link,handovers,cut-leader-with-projections,lead-and-kill,cut-leader-from-followers,kill-leader,hung-leader-disk,full-projections-paused-log,empty-projection,stop-projections,slow-projection-disks,slow-quorum-restarts,lead,cut-projections,kill-followers,stutter-logs,leader-clock-behind,damage  # 4
run --bench 1000 --shops 40 --threads 2 --bulk 8 --builds own --interrupts 2 --no-backup --faults kill-leader,lead,empty-caches,discard,kill-projections,lead-and-kill,empty-disks,reboot-all  # 5
run $usual --faults narrow-projection,narrow-projection,narrow-projection,slow-projection,slow-projection,slow-projection  # 6
```

## The 112 flags

| | Flags | What the records show |
|---|---|---|
| A | 45 | **New: an `UPDATE` of 100 rows passes its wait limit by up to 4.2 s,** mostly while the log is slow. It is mended. The waits of mending come off `Attempts`' copy of what is left, and `transaction/commit.rs` then overwrites that with the session's. That was read, and not proved by a fix |
| B | 30 | **The timeouts of `narrow-projection` recur on a quiet machine:** 22 in run 6, and 8 under `slow-projection`. Run 3's three rounds had none, with stalls of up to 1.57 s |
| C | 11 | Other requests passed their limit and the 0.25 s for the reply: five on `slow-disks`, by at most 0.35 s, where it was 1.03. Three in run 4 were up to 0.66 s late. Three were in `storm` and `slow-log-disks`. Not traced |
| D | 5 | Writes met a limit of 2 s just after `majority-forgets`, from which all nodes took 4.1 s to serve. The rule allows 3. Not traced further |
| E | 21 | Both beside an entry of 60 MiB. During `lead`, 11 requests failed. After `discard`, five projections took up to 1.23 s against 1.00. The README has both kinds, though these links were not slow |

**Why B happens.** In run 6's narrow rounds, writes of the busiest row on other projections waited up to 3.16 s, while those of quiet rows took at most 0.28 s, and reads 0.13 s. The last check's record has the same shape.
So they wait for rows, and not for cores or the log. A place in the leader's queue is leased for three times its holder's own wait for a commit point, up to 2 s (`projection/src/desk/round_trip.rs`), and a row lock for 2 s more.
A slow projection so holds busy rows for everyone. A plain delay of 0.4 s, with no loss, was predicted to do the same, and did. The leader's queue itself was not traced.

The last check's 9,528 flags under other load did not return. No connection was shed outside a fault.

## Promises

"Held" means only that these runs found no breach.

| Promises | Result |
|---|---|
| P54 | **Broken** (A, C), against the manual too |
| P56 | **Broken** (B) |
| P55 | **Missed** just after one fault (D), and beside a large entry (E). Held in runs 1, 2, 4 and 6 |
| P57, and no failed write in P73 | **Broken** when a handover met 60 MiB (E). P73 held in run 4 |
| P64, P65 | **Missed** by 0.23 s beside a large entry (E). Held otherwise |
| P171, P181, P182, P184, P185 | Held for 19,486 entries and 71,781 reads, half of them of the past. No policy or membership changed |
| P172, P178 | 206 rounds in parts took each key once. All 2,160 reports that were answered were right. Their order was not judged |
| P174 | Eight large entries committed once each, three of them across a change of leader |
| P175, P176, P180 | Held, also when the caches were emptied and then lost every full projection |
| P186 | Held for `daybook.reads`. Every full store's floor of reads had risen |
| P152, P158, P159, P162, P163 | 65 comparisons of folders and ten restores passed |
| The others that these rules check, with P62 | Held |

Not run: `edges.py`, `probes.py`, `distant.py`, upgrades, power cuts, S3, any fault of an archive, the loss of most witnesses, schemas and `pg_dump`. Nor were P173, P177, P179, P183, P187 and P188 checked.

## The writers' line

600 writers beside 64 clients that pipeline lookups, on 3 + 2 processes. No write was lost or doubled.

| Build | Threads | Median and longest write |
|---|---|---|
| Debug, before the bound of 50 ms, on a busy machine | 1 | 6.43 and 7.87 s, and then every writer was shed |
| The same | 4 | 0.05 and 0.91 s |
| 0.4.0's release, on that busy machine | 1 | 0.28 and 1.75 s, and 194 were shed |
| Release of `e8c6eeb2` | 1 | 0.18 and 0.33 s |
| 0.4.0's release, beside it | 1 | 0.10 and 0.26 s |

No release build without the bound was run, so this does not show what the bound gains by itself. Cancels, terminations, `statement_timeout` and SIGTERM were prompt.
Earlier tries with `pgbench` as the writer spent much of their time logging in. In one of them the projection shed its clients too.

## The checker

No rule was loosened. Nobody else has reviewed these changes.

- P171 to P188 are new. P54, P56, P57 and P161 follow the manual, and P58 is now marked as stronger than it.
- `--shops` has ten new rules. `--caches` and `--read-window` have one each, that the mechanism was at work. `tamper.py` caught an alteration for all twelve; its other cases were not run.
- `load-lasts` fails a run whose background load ends early. That load may now last 1,200 s, where it had 900.
- The faults `empty-caches`, `caches-alone` and `slow-projection` are new. `--verify` leaves out caches' folders, which `verify` refuses.

Two trials came first, with a debug build on 5 + 4 under a load near 100, and both failed. Seed 4101 stopped on a mistake in the new schema.
Seed 4102 got `connection` 725, `available` 555, `wait-limit` 82, `bystander` 56, and `load-lasts` for a wrong flag. It broke no rule about safety.

| Changed test | Verdict |
|---|---|
| [A stream born without its majority](stream-born-lost.md) | Sound, but weaker than it need be: one allowed gap hid all later ones. Strengthened; its three seeds and the 100 witnessed seeds pass. With 600 seeds the count of unreached paths is easier to meet, and no seed was dropped |
| `fetched_receipts_unrecorded`, `verify_accepts_hidden_rows` | Stricter. Read, and not run |
| `a_new_leader_gets_every_part...`, `refusals.test`, `settings.txt` | As strict. Read, and not run |
| `full_disk_blocks_rejoin`, from 3 MiB to 11 | As strict: it still asserts a full disk. On 3 MiB a replica was seen to serve, with a witness that is sound only once there is room |
| `test_hidden_rows.py`, which is new | Its mask of small numbers is needed only under an added key, but covers every seed. The check for leaked values comes before it. Not changed |
