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

## Runs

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

## Wrong guesses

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
