# Fourth promise check of the 0.4.0 candidate

By the `promises5` tester, a model, on `4f9294d`. Its finds are fixed: W130 and H36. Its leads are in `leads.md`.

Unchanged programs, as separate processes. The machine's load average was 15 to 99 on 32 cores.

## Runs

| Run | What | Result |
|---|---|---|
| outside 1 | 5 logs, 4 projections, ledger, holds, backup, `verify`. 12 faults: discard, storm, majority-forgets, old-disks, riddle, full-disks, reboot-all-lose-two, lead-and-kill, cut-leader-with-projections, crash-in-catch-up, failed-syncs, leader-clock-ahead. 94,266 requests | Flagged: 36 `known-error` (33 are the documented `55000`; the other 3 are probably `YD002` in a write, not traced); 19 refusals unrecorded by a failed projection (known); 9 `ledger-uncommitted` (each a retry with an error in a savepoint, beside schema changes: they fit the known `try_after_migration_sees_no_one_state`) |
| outside 2 | The same with index builds and interrupts, without the ledger. 15 faults: damaged donor, empty, hung, slow and full disks, partitions, replacement, a clock, storm, kill-all. 96,699 requests | 31 `55000`; 10 refusals that are recorded, without their statement; 18 waits over the limit (12 by the record's second; 6 by under 0.5 s, not traced); 25 bystanders while the leader was cut from all projections (2.2 s without writes) |
| outside 3 | 6,000 writes a second, 969,838 entries. 10 faults: discard, crash-in-catch-up, third-failure (350,909 behind), fall-behind, damaged-donor, narrow-projection, stutter-logs, slow-leader, hung-projection-disks, handovers | 22 `55000`. Catch-up bound missed once in 36 |
| outside 4 | narrow-projection five times | 10 `55000`. Catch-up bound missed once in 20 |
| walk 1 to 8 | My own. Lasting faults pile up on 3, 5 or 7 log replicas, near or 30 ms apart: cuts, one-way cuts, full, hung and slow disks, slow links, clocks, kills, pauses, reboots, wipes. Writes must go on while a sound, connected majority exists. 869 steps | No acknowledged write lost or moved, no refused one written, no wrong read. One slow leader stayed (leads) |
| pwalk 11 to 14 | My own. 208 rounds of stacked faults of one node's disk: full, no inodes, files cut, flipped or removed, wipes, restarts | Each served again. In two rounds a projection exited at start, with a damaged file and no inode |
| storefuzz | My own per-key model of scans, index reads, `history()` and `diff()`, under kills, wipes and damage, with a 64 MiB store. The first start failed on my syntax error. Run 1 never moved the horizon, by my mistake. Run 2 did | 11,197 answers over 3.4 million versions, none wrong. No false `YD002`, and no answer below the horizon |
| mid, twice | 39 kinds of request on open sessions, while their projection replays old history after damage | Each waited, then was right or got `YD003`. One case used a setting that does not exist |
| Its four scripts | Each at least twice, with its control, and on 0.3.0 | See W130 and H36 |

## Promises

"Held" means only that these runs found no breach.

| Promises | Result |
|---|---|
| **P1, P2, P6** | **Broken:** `repair_sweeps_live_tables`, `busy_repair_sweeps_live_tables`. The entry stays in the log, but the cluster deletes its rows unasked. Held in every other run |
| **P53, P54, P61** | **Broken:** `large_commits_use_up_threads`. P54 also by up to a second for a record (`manual.md`) |
| **P55, P61** | **Broken:** `long_statements_stop_strict_reads` |
| P9, P13 | Broken as known, for retries after an error in a savepoint. Otherwise held |
| P87 | Broken as known, on a failed projection. Otherwise held |
| P56, P96 | Requests with a 2 s limit failed during the 2.2 s handover from a leader that no projection reached. That is near failover.md's 1 s + 550 ms. Otherwise held |
| P64, P65 | Missed twice after a saturated link, cause not found (`leads.md`). Otherwise held |
| P72 | One slow leader stayed, probably within the documented limit. Otherwise held |
| P63, P68 | Held, but for the start with a damaged file and no inode |
| P4, P5, P7, P8, P10 to P12, P14, P15, P18 to P22 | Held |
| P24 to P41 | Held (P41 with periods of seconds only) |
| P43 to P47, P49 to P52, P59, P62, P66 (350,909 behind), P67, P69 to P71, P73 to P75 | Held |
| P79, P85, P86, P89 to P91 (sound folders only), P92 (no false accusation only), P93 to P95 | Held |
| P3 | Not run. Known to be broken |
| P16, P17, P23, P42, P48, P57, P58, P60, P76 to P78, P80 to P84, P88, P97 | Not checked |
