# Checking the promises from outside

The checker was written from the five promises and the user documentation, without reading `crates/`.

## Replay, not search

Elle and Porcupine search for an order that explains a history. Neither was available, and
neither is needed: Daybook reports the position of every commit and read.
The checker takes the claimed order from the log, tests it against real time, and replays it on SQLite,
which runs the same SQL text. So every answer is compared exactly, including errors, range reads,
`history()` and the change feed. Writes whose clients heard nothing are settled by a unique
`daybook.reason`, decoded from the entry's bytes. Answers without a position (errors, results before a
rollback) must fit some position between the newest one shown before they began and the first write
sent after they ended. 915,000 operations take about a minute to check.

Partitions use a network namespace for each node and blackhole rules in a router namespace. A proxy
would have had to fake silence, and would have hidden TCP's retransmission backoff.

## Runs of 0.1.0 and 0.2.0

| Where | Build | Operations | Entries | Faults | Result |
|---|---|---|---|---|---|
| One shared machine (load about 100 on 32 cores), 17 processes, 31 minutes | 482bafa | 1,985,460 | 748,857 | 15 kinds, 14 times each | Findings 1, 2 and 3 |
| 5 + 12 machines, 7 minutes | about b8530b4 | 914,669 | 332,383 | Power loss on 1, 2, 5 and all 17; a paused leader; partitions; packet loss; slow disks; clock jumps; old, empty and damaged disks; a destroyed leader; the operator's walk | Finding 1 |
| The same machines, 3 minutes | The same | 767,602 | 277,570 | Full disks on the leader and two projections; pauses; clock jumps | Passed |
| The same machines, 1 minute | The same | 93,450 | 31,289 | Full disks on all log replicas; all five paused for 12 s | Passed |
| One shared machine, 17 processes, 31 minutes, the same seed | 49633e9, with the fixes | 2,054,910 | 846,005 | 15 kinds, 14 times each | Passed; no catch-up needed the slack |
| 5 + 12 machines, 7 minutes | d5f1f83 | 922,186 | 355,380 | All those of the first run on separate machines, and full disks | Passed; the slowest catch-up took 0.51 s |
| One shared machine, 17 processes, 9 minutes | 98ae5ca | 654,463 | 269,406 | 15 kinds, 4 times each | Passed |
| The same, 5 minutes, with the crowd from here on | 98ae5ca | 495,470 | 236,403 | 16 kinds, twice each | Passed |
| One shared machine, 5 + 4 processes, 3.5 minutes | 8674cd4 | 404,870 | 216,364 | 16 kinds, 7 times each, under a second apart | Passed |
| 5 + 12 machines, 15 minutes | 18ad071 | 2,504,772 | 1,132,994 | 29: power loss on 1, 2, 3, 5 and all 17; pauses; partitions both ways and one way; packet loss; slow and full disks; clock jumps; old, empty and damaged disks; a destroyed leader and projection, replaced | Passed; the slowest catch-up took 1.55 s, and none needed the slack |
| 5 + 12 machines of 2 cores, 16 minutes, with large writes from here on | abe95f0 | 1,556,131 | 742,871 | 26, of the same kinds; one power loss was behind a partition, and one on all five came while two were damaged | Passed; the slowest catch-up took 1.97 s, and none needed the slack |
| One machine of 8 cores, 17 processes, 32 minutes | abe95f0 | 3,367,580 | 1,610,404 | 16 kinds, 14 times each | **Failed** one rule once: finding 5. The same record passes the corrected rule. Finding 6. |

No run lost a write or gave a wrong or stale answer.

After the run of 18ad071 on separate machines, `daybook verify` passed on all 17 folders, with one tree root on
the log replicas and one chain hash on the projections. Five projections had copied a peer while cleanup ran. There, a healing is
marked a few tenths of a second after it happens, so catch-up times are that much too kind.

After the run of abe95f0, `daybook verify` passed on all 17 folders too, and each projection's versions matched a replay
of the log. A backup that was added to 42 times during the faults matched the 420 checkpoints that were kept meanwhile.
Ten copies from a peer were seen. The replacement of the destroyed machines was marked 8 s late for the log replica
and 15 s for the projection, so that catch-up was not timed.

The simulator's last long run for 0.2.0, also at abe95f0, was 100,000 fresh seeds from 132603794996803: 236 simulated hours and
18 million faults. All passed, and they reached 76 of 77 rare paths.

## Runs on the way to 0.3.0

Those with a load average were on one shared machine of 32 cores. None lost a write or gave a stale answer. One dated an entry wrongly (finding 20).
[Fault testing](../docs/guarantees.md#how-it-is-tested) has the runs on the release.

| Build | Processes | Load average | Operations | Faults | Result |
|---|---|---|---|---|---|
| f62957b | 5 + 12, and 5 + 3 | 45 to 60 | 166,126 and 97,119 | 24 and 13 | Findings 7 and 8. A slip in the new load spoiled the model: see the wrong guesses |
| 0941bf0 | 5 + 12 | 80 to 120 | 299,681 | 35 | Findings 7 and 9. 33 of 384 catch-ups passed their bound, by up to 4.3 s; at that load this says little |
| b02f485 | 5 + 6 | 90 | 233,568 | 24 | Findings 9 to 13 |
| 2f0f54b | 5 + 6 | 50 | 225,049 | 24 | Finding 14 |
| 2f0f54b | 5 + 3, as three sites | 25 to 45 | 43,965 | 14 | Passed |
| 01be3ba | 5 + 12 | 45 | 227,334 | 24 | Passed |
| 01be3ba | 5 + 12, upgraded one at a time | 35 | 210,172 | 24, and 17 restarts | Findings 14 and 15 |
| 5103fb5 | 5 + 3, the short form | | | 24 | Finding 16 |
| 16c6b3e | 5 + 12 separate machines | | 709,871 | 31 | Passed |
| 16c6b3e | The same, as three sites | | 174,279 | 27 | Passed; one catch-up took 1.12 s against 1.13 s |
| 16c6b3e | 5 + 12 on 32 cores, upgraded one at a time | | 361,366 | 24 | Passed |
| de0badc | 5 + 12 on 8 cores, 30 minutes | | 2,352,802 | 167 | **Failed:** findings 17, 18 and 20 |
| 4f6ff38 | 5 + 12 on 32 cores: damaged, old and empty disks, and kills of all | | 586,259 | 58 | Passed |
| 4f6ff38 | 5 + 12 separate machines, with three power cuts | | 740,818 | 31 | Passed |
| 4f6ff38 | The same, as three sites | | 164,745 | 26 | **Failed:** finding 19 |
| 5a7c45d | 5 + 12 on 8 cores, 30 minutes | | 3,240,993 | 185 | **Failed:** finding 21 |
| 90ba286 | The same machine, 10 minutes of the faults that had come nearest the bound | | 1,251,254 | 75 | **Failed:** finding 22 |
| 90ba286 | 5 + 3 with the probes, few writes and many kills | | 51,000 | | Passed |
| 90ba286 | 5 + 6, as three sites | 12 to 30 | 101,676 | 18 | Passed |

## One timetable for separate machines

Faults on separate machines used to be caused by hand, so they were few, and a healing was marked some tenths of a second late.
A controller would have needed a way to run commands on every machine. Instead each machine runs the same fault code with the
same seed, and does only its own node's part. Every step that takes time on some machines takes a fixed time on all, so they
stay together with no messages. The price is that nothing can wait for a recovery: if a node is not serving when the next fault is
due, the faults stop and the run fails. Each machine also asks for itself who leads, so they can disagree during an election.

The kernels at hand have no `netem`. Delay, the distance between sites and silent loss are a `tun` device each, read by a thread.

## A load that chains

Chained writes run on rows that have not committed, so they are the likeliest source of a wrong answer. The load
had busy rows, but most writes to them were sums that the leader merges, and they came spread over all projections.
A crowd now sends bursts of `x = (x * 3 + k) % p` and the like through two projections. One wrong `x` spoils all later ones.

A doctored record shows that the checker can see a wrong answer, but not that the load can cause one. So the
simulator's two planted bugs in the check of guesses were switched on in a real build:

| Planted bug | Short form, without the crowd | Short form | 5 + 4 processes at the long form's rate, 153 s |
|---|---|---|---|
| `guess-unchecked` | Missed | 1,025 wrong answers | Not run |
| `guess-of-refused-write` | Missed | Missed | 35,983 wrong answers, from position 13,301 |

The read log is checked through one query whose argument is unique. Of about 63,000 such reads on separate machines, 12 had no
record, each on a projection that lost its power or disk about then, as the documents allow.

## Stale reads

A deposed leader resigns within about 0.3 s, and its successor needs 0.1 s to commit. A stale answer can come only in between,
and the ordinary clients on that side spend that time waiting for a write. So `--probes` adds clients that only read, with short
limits, and the group `reads` makes the moment longer by pausing the leader through the election. They are a run of their own, so that
the long runs keep the plan and load under which they had failed.

Planted bugs were switched on in a real build, each for one round of that group: 5 + 4 processes, about 35 s.

| Planted bug | What the check said |
|---|---|
| None | Passed |
| `stale-read-index`, when only the leader confirmed reads | 124 stale answers; 7 of them in `isolate-leader` and 32 in `cut-one-way`, the rest in the new faults |
| `stale-read-index`, with projections counting the majority | 41 stale answers |
| `early-read-ignores-keys`, `early-read-ignores-ranges` | 29 and 2 wrong answers |
| `plain-raft` | Two replicas stopped, and the cluster never served again, when a leader woke among old disks |
| `poll-ignores-terms` | **Missed** at first: a projection hears of the new term before its next read. With the projections paused too, eight tries stopped all four, each ahead of the commit point that it was given |

## Large writes

The load had only small writes. The leader holds back writes of 16 KiB for a projection that is behind, and a replica
excuses its silence after one of 4 MiB, so neither path ran. About one write in 100 is now 20 KB, and one in 20,000 is 5 MB.
The run of abe95f0 on separate machines committed about 5,900 and 24 of them. The rule on wait limits gained the documented second for each 2 MiB.

## Findings

1. A write still losing conflicts at its wait limit got `40001`, although its client had seen no result.
   The documents promise `YD003`. It took slow disks, packet loss or a pause to show: 142 times in 7 minutes.
   It now gets `YD003`.
2. One catch-up in 2,352 missed its bound by more than the second of slack. A wiped projection replayed
   124,000 entries a second while it reported an apply rate of 126,000 to 313,000: 4.58 s against 3.46 s.
   Eight more needed the slack. The reported rate now counts waits for the source (303c015).
3. A projection that meets a damaged file answers `XX001`, which no page listed. The checker was wrong to
   forbid it. It now allows it only where a file was damaged.
4. With three log disks lost, `backup` can save the survivors' entries only until their machines reboot. After that
   `verify` reads their folders, but `restore` does not take one. No promise covers the case. The manual now says to
   back up at once; a restore from a replica's folder would close the gap.
5. One write got `40003` with no fault under way. A file of its projection had been damaged, the healing was marked
   23 ms later, and a merge met the damage 2.2 s after that. The rebuild took 0.53 s and cut off the write, which is in
   the log once. The guarantees allow that, so the rule `available` was wrong. It now excuses a `40003` only if that
   projection had been damaged and was seen mending it during the write. A first version took any `recovering` sample,
   and a review refused it as too wide. In return, a `40003` before the wait limit now needs a damaged or recovering
   projection at any time, which nothing had checked during faults: 2 of 1,484 came early, both in that rebuild. The run was
   not repeated. The records from separate machines were not kept, so they have not met this new check.
6. Five catch-ups of 2,520 passed their bound, by 0.06 to 0.54 s, and so needed the second of slack. The longest took 4.56 s
   against 4.13 s. All followed two faults that emptied four projections and two log replicas at once, on 8 cores.
   Samples are 0.2 s apart, which can explain only two of them.
7. With no fault, 55 of 2,058 transactions that had read a row `FOR UPDATE` still got `40001`. The three kinds of turn were
   replaced by one queue (b02f485), after which no transaction on a single row did, of 1,955 judged in all.
8. The durable position of a damaged projection fell after the healing had been marked. Such a projection now empties its store,
   and may meet the damage late. **The rule `monotonic` was loosened:** it allows one fall for each damage, while the projection is
   `recovering`. The applied position was judged as before. That was the wrong way round, and is undone: a projection now reports no durable position
   while it mends (ac6429e), and damage excuses no fall at all. Putting back 0.2.0's rule would not have done, since that excused any
   two reports with a damage between them, and the reports around a repair always have.
9. Under a retention period of 2 s, the horizon stood still for 4.6 s. An `advance_horizon` that moved nothing still wrote the
   horizon's key, and the follower took any recent write for a move. A client could so have put off expiry for ever. It now
   goes by how long an entry is overdue.
10. A pipelined transaction with `FOR UPDATE` got `40001` for a deadlock or a lost lock, though its client had seen no result.
    It now takes its locks again.
11. A transaction that only locks leaves an empty entry, which nobody had documented. It now is, and the rule `accounted` allows
    one for each such transaction.
12. After six disks were emptied, a catch-up took 2.75 s against 2.49 s. Emptied log replicas ignored requests for entries,
    and 0.6 s went on waiting for them.
13. A catch-up was timed at 1.004 s against 1.003 s. The sampler's own SYN had been lost as a cap was lifted, and it saw nothing
    for a second. It now tries again after 0.2 s.
14. After every node was killed, two projections took 1.2 s against 1.0 s. Their `/health` took 0.3 s each time meanwhile, on a
    busy machine. A later run had 1.04 s and 1.16 s, with the first leader after 0.57 s and every node as slow to answer. The cause was not found.
15. One transaction of 658 lost its lock 0.15 s after it began, with no fault and no election. Every request on its projection
    stood still for 90 ms just then. We guessed at a reconnection, and wrote that into the manual. See finding 18.
16. A damaged projection emptied its store, replayed a short log and was serving again between two samples, with a durable
    position of 0. The rule was kept, and the projection now stays `recovering` until its old durable position is back (4f6ff38).
17. The 30 minutes on 8 cores missed promise 5's bound 18 times in 1,836. Twelve followed the
    killing of most or all nodes, by up to 0.31 s, like finding 14. On separate machines that took 0.3 s in all, so sharing cores
    is the likely cause. Six followed emptied disks, 0.5 to 1 million entries behind, by 0.2 to 2.46 s. In each of those, the
    projection's last report of `A` was 9 to 46% above the rate measured, and a high report tightens the bound. 0.2.0 missed 5 of 2,520
    on such a machine, by at most 0.54 s, under a rule that was kinder and another load.
    Restarts have since become quicker: after all were killed, the longest took 0.31 s where it had taken 1.31.
    Part of that is the machine: the later runs had another of the same size, which took 0.77 s before the change.
    **The reported `A` changed too, and that widens the bound.** It was the last second's rate, and is now the average over the whole
    catch-up, waits for the source included. A lower `A` allows more time. The rule was not changed: it still takes at least 80% of the
    rate that it measures, so the bound's second term can be at most a quarter longer than that rate would give.
18. In the same run, 2 of 16,635 transactions lost a lock with no fault. Neither had reconnected. Each had locked one row and written
    another, and the 100 ms claim on the second ran out in a stall and took the lock with it. [Fixed](conflict-queue.md) in c41d2b6.
19. Across three sites, two damaged projections took 1.64 s and 2.01 s against 1.15 s. Each chose to copy a peer, and its replayed
    position stood still for the 1.1 to 1.3 s that this took. An emptied projection 63,000 entries behind needed 0.65 s in the same run, so
    replaying these 24,000 would probably have won. The wait that 4f6ff38 added was at most one sample.
    With the same seed on 561f94b they replayed, and the longest took 0.56 s.
20. The new rule `entry-time` was run on the kept record of de0badc. One entry of 1,045,904 was dated 0.376 s before its client sent it,
    so `AS OF TIME` would have shown it too early. A leader under fire in a handover had read old acknowledgements as slow clocks, and
    held its own, which was right, to their median. A peer's offset now falls only as far as an echo proves (b61f499).
21. One catch-up of 2,040 took 1.22 s against 1.14 s, after two log replicas and that projection had been dead for 14 s. It fetched 11,000 entries a
    second, where the usual rate was 149,000, while the two replicas restarted on the same cores. The fetch now keeps its budget through
    single waits for a processor (df437bb).
22. One of 900 took 1.98 s against 1.93 s. An emptied projection had replayed half of the log at 340,000 a second, with 0.33 s to go, when it
    began a copy. That starved the replay, so the copy won its trial, and took 1.5 s. No copy now starts so near the end (9466074).

## Changes to the rules for 0.3.0

Each was reviewed by someone who had not made it.

| Rule | Change | Effect |
|---|---|---|
| `catch-up` | No slack; `A` is at least 80% of the measured rate; `B` counts from what a living process had applied; four times as many samples | Stricter |
| `read-log` | A power cut excuses nothing, and for a `strict` role nor does a lost disk | Stricter |
| `entry-time`, `connection` | New. Nothing had judged the times under clock jumps, or a connection closed with no fault | Stricter |
| `monotonic` | Finding 8: looser for a time, and then with no excuse for damage | Stricter |
| `available`, `refusal` | A report of no durable position counts as mending, and ends the excuse for `XX001` and an early `40003` | One more sign, for a shorter time |
| `refusal`, `accounted`, `wait-limit` | Allow what locks, constraints and changes of password are documented to do | Only new statements |

Changes to the simulator's scenarios were reviewed likewise. Five lost `repair_trial=600s`: they now run the default
settings in a world where old entries come slowly, with the same limits. `third-failure` also cuts its projection off
during the burst, since one that copies now follows the log. `slow-donors` asserts that no copy was installed, in place of a path that is
gone. One seed in eleven is now a lone fault, an overload or contention, and not a mix of faults. The test of fixed seeds went from 300 to 400 after it
once reached too few rare paths. The review called that a loosening, and it is 300 again.

After 829b846 the simulator's checks only gained: no fall of the durable position, locks through stalls, reads that run before they are
confirmed, and entries dated before every clock. Two new kinds of fault changed what its fixed seeds draw, but not their number or any limit.

One of the checker's own tests failed once after the last runs. Its doctoring renamed every damage in the record, which took the excuse from a true
`XX001`. It now shows that damage mended instead. A review confirmed the cause on that record, and that each doctored write is still caught. No rule changed.

The comparison with PostgreSQL had its random statements narrowed three times, each after a difference. A later review ran each by hand.
`UNIQUE` is tested at the end of a statement, as documented. A `VARCHAR` that would cut spaces is refused. `INTERSECT ALL` keeps another of two
equal numbers, such as 10.0 and 10.000, but the same one as 0.2.0, on every projection, with or without an index. Two tests of the limit on `WITH`
had been replaced when their statements began to succeed, and nothing then held the answer; a test now does.

## Wrong guesses

- A transaction that only locks was sent with a request id, and then again. An id names the next *write*, so the second use
  was a new transaction, and thousands of answers differed from the model's. The load was wrong.
- Filling the log's disks did nothing for over a minute, since segments are allocated ahead. It only
  stopped writes on a new cluster, whose segments are small. A later run waited: writes stopped after 134 s,
  with three replicas out of room, and resumed when space was freed.
- After a power cut on the projections, every client sat on a dead connection for 16 to 20 s, and the
  next fault ran with little load. The clients now use TCP keepalives.
- A slip in the script that caused faults spared the projections that were to be paused or filled in the
  first run on separate machines. Their silent logs gave it away, and the second run made up for it.
- One run, not in the table, unpacked the same bundles again while the old nodes were still running.
  A blank projection refilled from the old log, met the new one, and stopped with "it had applied
  position 43501, but the log's commit point is 13". The checker flagged it, and it was the set-up's
  fault. That run also showed finding 1 once.
- In the run of abe95f0, two log replicas reported damage after a power cut, where none had been caused. Both ran on old
  copies of their folders, which the script had made 80 s before and never synced. The replica that had no such copy
  reported none. Both repaired themselves.
