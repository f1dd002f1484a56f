# The large runs

No cluster had passed 400 million entries, and archives, snapshots and trimming had been tried only on a million or so. [The manual](../docs/performance/seven-years.md) has the figures that stand. This has every run.

**The question for one machine of 32 cores with an empty disk:** what breaks, or grows, when a cluster passes position 1,204,557,310, and when the main job's rows reach 60 million entries?
The machine at hand had 15 GB free, and a load of 150.

## Getting to 1.2 billion

| Option | Disk | Time | Verdict |
|---|--:|--:|---|
| Write it all through SQL | 22 bytes an entry, so 53 GB for two archives | Hours | No machine had the room |
| Generate a backup, and restore it | The whole log on each replica, and then in two new archives | Three more passes over the log | Too slow to repeat |
| Generate the archives, the stores and the floors in place | 3.4 bytes an entry in one shared archive, and 1.3 in a store: 9 GB | 15 to 18 minutes | Chosen |

The generator uses the cluster's own writers of parts and runs. Two thirds of its time is the store's one merging thread. Its entries have no salt, and refill a million keys in turn.
So they test what grows with positions and versions, and say little about what grows with bytes. The trimmer never read the generated parts back, but the archive's own round of checks did.

## The runs

Archives answered after 60 ms. The lent machine's host took 2 to 25% of its processors' time, and kept emptying its page cache.

| Run | What happened |
|---|---|
| 40 million, on the busy machine | No wrong answer. But a snapshot of 31 MB took 54 s, and a projection reached 1,941 MiB. Two steps that were meant to be under load had none, since the pharmacies were still logging in |
| 1.2 billion, first | **Failed.** The third failure passed: 401,493 behind, and current in 5.7 s. Then, 460 s into the cleanup, proj1 was 0.68 s late and sent its clients away for a second. The load ended on that, and judged no answer |
| The same cluster, idle, with the fixes below | A whole snapshot took 263 s. A restore answered after 4.2 s, and a plain copy of 460 MB took 1.0. A projection reached 2,865 MiB, with tables from before the fix |
| 1.2 billion, second, with those fixes and the same load | Passed, in 30 minutes. The burst asked for 150,000 a second, and the run made 20,000 on average, since each thread waits for the slowest of 250 writes. Sums took 4.6 s in the median, and up to 34 |
| The steps after it | All passed. `archive snapshot` took 514 s, since it had to confirm one from the middle of the cleanup before it could begin another whole one |

I did not find why proj1 was late. Its log does not say whether its rows or its disk were, and all eight nodes shared that disk. I had also confined its scanning threads to six cores, to see whether they slowed the writes, which they did not.
I suspected the end of the auditor's cursor, which lets go of 1.5 GB of files, but those are removed on another thread. Being sent away still fails a run, but now only after its answers have been judged.

## What grew

| Find | Cause | Change |
|---|---|---|
| The first snapshot took about 19 minutes | Its last minutes went on stamps. Each was copied twice, with its texts, and they never expire | They are compared in place, a pack at a time |
| By arithmetic, 8 MB a second from publishing to confirming: 17 hours for 500 GB | One request at a time, and seven for each piece | Up to eight at once. The number starts at one, and doubles while a group takes under a second, so a slow link still renews its turn |
| Memory while confirming | A table's marks counted as two bytes each and took eight, so a table of tiny versions had 32 million | They count as eight |
| A scan of a million rows took seconds of many cores | With a thousand versions to a key, it seeks a compressed block for each row. A quarter of its time went on putting those in the cache | Such a block enters at its second miss |

They went in together, so I do not know what each gained by itself. The first snapshot then came within 14 minutes. **Peak memory showed no gain:** 2.1 GiB on the projections that worked for the archives, against 1.1 on the third, and 2.4 by the end.
None of them was aimed at the first run's failure, so the second's passing does not explain it.

**Left:** a cleanup rewrites the oldest run, so the next snapshot copies and compares everything, on one thread for each archive. One projection does that for both archives at once.
`CREATE ROLE` and `ALTER ROLE` walk every role to find what changed, which was a third of their time at 10,000.

Once each at that size, idle: an entry from the middle of the archive 0.7 s, and its proof 2.1 and 2.7 s; 28,857 versions of one history 12 ms; `AS OF TIME` 5 ms; a `diff()` of ten 21 ms; `readers()` 0.5 s; one day by `_time::date` 0.46 s. None grew with the log.

## The number, with everything on

Three runs each at `e730720d`, in turn, of 12 s at each rate, with a million prescriptions. Archives were folders in memory, and a snapshot was forced at every rate, where the default is one in ten minutes.
The host took 16 to 27% of the processors' time, and **neither side met the limits at any rate from 51,000**. So only saturation can be compared. No request failed.

| | Acknowledged of 300,000 | Stolen, % |
|---|---|---|
| `ladder` | 41,405; 59,816; 71,232 | 27; 25; 18 |
| `trim snapshots` | 34,693; 52,364; 58,683 | 26; 17; 16 |

That is 88% by the medians, but 82 to 88% pair by pair, and the second side had the quieter turns. It does not show that the floor of 85% holds.

## Ten times the network

As processes, with six projections on the lent machine, beside the generator: 30,000 logins connected, and nothing failed or was wrong. Of 50,000 writes a second 49,897 were acknowledged, but the 100,000 lookups fell 4 s behind.

**The question for separate machines:** with cores of their own, are all those lookups answered? And what are the lookups' median at 100,000, and the rate at saturation, beside 0.4.0? One machine has no round trips, and was full.

## Separate machines

Seventeen of 4 cores, and five of 8 for the load, at `e3b524b7` with no guided build, and 10 million prescriptions. Hosts took 1 to 32% of the busy time.
An idle round trip's median and slowest 1% were 3.2 and 9.7 ms, and later 1.5 and 6.2. So the limits cannot be judged, and no run met them. Both clusters were up, led from the same machine, and took turns for 8 s after 4 of warming up. No request failed, and no answer was wrong.

```sh
scripts/benchmark --cluster DIR --work KEPT --preload 10000000 --flags '--lead 0.0.0.0:7000 --helpers 4 --warmup 4' --rates '100000 300000' --seconds 8 round-trip ladder
```

| | 0.4.0 | This build | Floor |
|---|---|---|---|
| At 100,000: lookups' median, ms | 13.1; 17.4; 15.5 | 6.9; 6.7; 6.6 | Two round trips and 3 ms: **missed** by the shorter trip, at 6.0, and met by the longer |
| Their slowest 1% | 37; 307; 104 | 56; 29; 23 | |
| Writes' median | 9.6; 11.3; 10.4 | 15.5; 12.9; 13.0 | |
| Their slowest 1% | 27; 45; 28 | 529; 37; 31 | |
| Acknowledged at saturation | 175,372; 178,560; 178,545 | 152,119; 161,048; 160,261 | 1.2 times: **missed**, at 0.90 |
| Lookups' slowest 1% then | 5,021; 3,172; 5,125 | 67; 40; 1,316 | |

Writes are 2.6 ms slower than 0.4.0's, and with 3,000 connections a write's wait sets the ceiling. I did not profile it. One earlier try gave nothing, since the other load machines had started before the cluster served.

**Ten times the network met its floor** on those twelve projections, for 30 s: 50,014 writes and 102,893 lookups a second, none given up, and 3.4 million answers checked. Writes waited 25 ms in the median and 75 at the slowest 1%, and lookups 13 and 1,410.
The 30,000 logins were made at about 150 a second. The followers replaced the leader as slow meanwhile. The target's 300,000 was not tried.

**60 million entries** of the main job would need about 70 GB on one machine, so they were written here. Two runs of 170 s at 160,000 acknowledged 153,237 and 158,726 a second, and reached 67 million. [The manual](../docs/performance/seven-years.md#the-main-jobs-rows) has what followed.
Of eight machines, log replicas peaked at 659 MiB and projections at 1,968. On one machine, with archives, the experiment is `--projections 3 --preload 10000000 --position 60000000 --rates '25000 150000' --seconds 60 trim grow ladder`. It has not been run.

## The second set

**The question for eleven small machines:** with archives, snapshots and trimming, does the main job meet its limits at 25,000 after 60 million entries? A machine of 32 cores has 32 GB of disk, and that needs about 70.

**The question for one more, of 8 cores:** what holds a projection up during the cleanup of 1.2 billion versions? A sampler will note each thread's state whenever one is stale.

**The question for one machine of 32 cores:** are the limits met at 60 million where there are no round trips? The small machines missed them even when new. It may fit with fewer prescriptions, and the archives in memory.

### Why a projection sent its clients away

On 8 cores the run stalled from its first minutes, for up to a second, mostly on the projection that worked for the archives. It was stale but not behind, its disk was quick, and its network thread was asleep, not waiting for a core.
So I read the stacks whenever `/metrics` was 150 ms late.

| Build | The network thread waited for | Sent clients away | Change |
|---|---|---|---|
| `63625f6c`, 11 minutes | A shard of the page cache, in four dumps of six. A client thread did in five. Scans of low priority held it or queued for it | Never, but it was 1.0 s stale | What is locked counts as a miss |
| `56c597ce`, 13 minutes | The queue of reports, to render `/metrics`, in all 15 dumps, and never the cache. Reports had just moved to `SCHED_IDLE` | Nine times | It repeats its last figures |

Both are one fault: a thread that must be prompt shared a lock with threads that may get no core. The first fits the original failure, in which I had confined that projection's scans to six cores. No stack was taken then, so this is inference.
The sampler's own 20 scrapes a second made the second far more frequent. **The run was not repeated after the second change.** Each has a test that holds the lock.
Other such locks remain, though no dump showed them: the store's current view, the removal of a file's handle, and `pg_stat_activity`'s look at the queue.

**Wrong guesses:** too many runs piling up behind the cleanup, and an unfair probe of the disk.

### 60 million entries

Five log replicas of 4 cores, and three projections, a bucket and two load machines of 8, at `63625f6c`. Ten million prescriptions, two archives at 60 ms, snapshots, and trimming to 256 MiB.
An idle round trip's median and slowest 1% were 1.1 and 5.7 ms, and hosts took 3 to 9% of the time, so only ratios count. No request failed, and no answer was wrong.

| Entries | At 25,000: writes' median, 1% | Lookups' |
|---|---|---|
| New | 17.4, 50 | 5.5, 25.4 |
| 61 million | 10.1, 41.1 | 5.9, 27.6 |

A third minute does not count, since I restarted the nodes in it. A log replica ended with under 400 MB and a projection with 6.9 GB. They peaked at 952 and 2,956 MiB.

**An archive took only 60,000 to 90,000 entries a second** over those links. While 130,000 were written it fell behind, by six minutes at most, and the replicas kept what it lacked.
It fetches, packs, sends and reads back one part at a time. That is not fixed.

On one machine of 32 cores, at `56c597ce`, with two million prescriptions and archives in memory. A sync took 0.1 to 0.5 ms. `grow` made only 53,000 a second at first: its one auditor held the load to one thread. With eight it made the 135,000 offered, and the archives kept up.

| At 63 million entries, 25,000 a second | Writes: median, 1%, longest | Lookups | |
|---|---|---|---|
| First minute, after a restart | 2.5, 5.0, 19 | 1.6, 3.5, 20 | Met |
| Second | 7.1, 35.8, 192 | 4.6, 28.2, 199 | **Missed** |

No request failed, and no answer was wrong. The host took 9% of the time over both minutes, against 2% before, and the disk was 94% full. I did not find whether those, or a cleanup or a snapshot, slowed the second.
