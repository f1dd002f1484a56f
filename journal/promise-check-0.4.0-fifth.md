# Fifth promise check of the 0.4.0 candidate

By the `promises7` tester, a model, on `e8e4c7e`. Later changes are to `import`, receipts, retries and the guard of expired history.

`outside/` with no rule changed. Runs 1 to 6 had 5 log replicas and 12 projections in their own namespaces, on one shared machine of 32 cores.
**The checker exited with 1 on all six.** None showed a lost write, a wrong `AS OF` answer, a stale token read or an uncommitted entry. "Before" is the build before today's changes.

| Run | Seed | Load average | What | Requests; entries | Flagged |
|---|---|---|---|---|---|
| 1 | 24384 | 74 to 46 | 25,000 writes a second offered, 3,000 connections, the brief's three failures, `verify` | 102,416; 1,443,538 | A 44. H: `available` 361, `bystander` 227, `connection` 161, `wait-limit` 62, `catch-up-measured` 1 |
| 2 | 10022 | 19 to 46 | The same, without `verify`. It held the rate. 3,052 entries discarded; 1,514,659 caught up in 0.64 s | 105,990; 1,992,981 | A 76 |
| 3 | 32004 | 41 to 15 | Clerks, holds, cancels, backup, restore, `verify`. Slow and failed syncs, three wrong clocks, a leader cut from the projections, slow quorum restarts, storm | 122,264; 59,419 | A 55, B 5, C 10, D 3, E 24, F 24, G 17 |
| 4 | 9283 | 19 to 23 | Entries of 10 to 60 MiB, builds, imports, cancels, `verify`. Killed and cut leader, slow and failed syncs, a clock, empty disks | 75,549; 46,961 | A 39, E 3, G 141, I 3 |
| 5, before | 14116 | 20 to 78 | Most of run 3 | 99,206; 44,644 | A and B 44, C 7, D 3, E 27, `wait-limit` 65, `bystander` 66, `fresh` 2 (not traced; in each, the only statement was a lock that failed) |
| 6, before | 15550 | 19 to 26 | As run 4, and beside it | 76,824; 43,745 | A 43, E 5, `bystander` 358, `available` 26, `wait-limit` 15, `connection` 3 |
| 7 | | | `edges.py`, and the probes `access`, `work`, `nodes` and `history`, on their own smaller clusters | | J 1 |

| | Rule | Cause | Known? |
|---|---|---|---|
| A | `known-error` | `55000` for a write with no id after a repeated batch | Known issue |
| B | `known-error` | `YD002` for readers of 22 to 38 s, whose snapshots the horizon passed | Documented |
| C | `ledger-uncommitted` | Later tries of a request id, beside schema changes, show results of no one state. Each ended in `40001` | Fits `try_after_migration_sees_no_one_state`; not each proved |
| D | `ledger-serial`, `ledger-repeat` | A try fails in a savepoint. The checker judges it at the entry that records the error, which changes no row. Replayed apart, each fits one committed state of its own time | The entry is documented; the checker's assumption is old |
| E | `read-log-refusals` | 21 `YD003` on slow disks: as many are recorded on each projection, without their statement. 6 `57P03` after failed syncs have no record; those nodes logged a gap | The second is a known issue |
| F | `wait-limit` | 22 by 1.0 to 1.1 s, and 2 by 0.3 s, all waiting for a read's record or with their answer cut short | The manual gives a record a second; P54 does not |
| G | `bystander` | A leader cut from all projections stops writes for 2.1 s, and 2.8 s among large entries (before: 2.1 and 5.0 s). Half the clients wait 2 s | The handover is documented, and the large case known |
| H | Five rules of run 1 | Probably lack of cores: even `/health` took up to 59 ms at the median, against 9 in run 2. Writes timed out with no fault, three projections shed clients, and a catch-up took 1.94 s against 1.91 | Not proved. Before was not run at this rate |
| I | `connection` | Three sessions ended 0.4 s after the check's own `pg_terminate_backend`; the rule allows 0.1 s | The check's doing; the delay is not traced |
| J | Probe of P78 | The feed of all tables gets `42501` after `REVOKE`; the probe expects the table to be left out | In the changelog; no leak |

"Held" means only that these runs of the candidate found no breach.

| Promises | Result |
|---|---|
| P1, P2, P4 to P8, P10 to P12, P14 to P23 | Held (P16 to 29.99 days) |
| P3 | Not run. Known to be broken |
| P9, P13 | **Broken as known** (C). Otherwise held |
| P24 to P41 | Held (P41 with periods of seconds) |
| P42, P73, P74 | Not checked |
| P43 to P53 | Held |
| P54 | **Missed as worded** (F), and in run 1 (H) |
| P55, P62 | **Broken in run 1** (H). Held in runs 2 to 4, but for I |
| P56, P96 | **Missed** while the leader was cut from the projections (G). P56 also in run 1 |
| P57 to P60 | Held. P57 has a known issue on slow links, which was not run |
| P61, P68 | Not checked. Each has known issues |
| P63, P64, P66, P67 | Held. P64 has a known issue after a large entry, which did not show |
| P65 | **Missed once, by 0.03 s,** in run 1. Not judged in runs 2 and 3, which gave too few samples of the rate |
| P69 to P72, P75, P76 | Held (P70 without a reboot of all five) |
| P77 to P86, P88 to P95, P97 | Held (see J for P78; P85 without power cuts) |
| P87 | **Broken as known** after failed syncs (E). Otherwise held |

## The timed scripts

On that build, 218 of 221 fixed timed scripts passed at a load average of about 75. `stays_with_slow_source` and `identity_leaves_the_queue` showed their bugs, and `copy_fills_own_disk` timed out.
All three passed once on the next build, on a quieter machine. The cause was not traced. Those that must run alone were not run.
