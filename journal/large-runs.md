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

I did not find why proj1 was late. Its log does not say whether its rows or its disk were, and all eight nodes shared that disk. I had also confined its scanning threads to six cores, to see whether they slowed the writes, which they did not.
I suspected the end of the auditor's cursor, which lets go of 1.5 GB of files, but those are removed on another thread. Being sent away still fails a run, but now only after its answers have been judged.

## What grew

| Find | Cause | Change |
|---|---|---|
| The first snapshot took about 19 minutes | Its last minutes went on stamps. Each was copied twice, with its texts, and they never expire | They are compared in place, a pack at a time |
| By arithmetic, 8 MB a second from publishing to confirming: 17 hours for 500 GB | One request at a time, and seven for each piece | Up to eight at once. The number starts at one, and doubles while a group takes under a second, so a slow link still renews its turn |
| Memory while confirming | A table's marks counted as two bytes each and took eight, so a table of tiny versions had 32 million | They count as eight |
| A scan of a million rows took seconds of many cores | With a thousand versions to a key, it seeks a compressed block for each row. A quarter of its time went on putting those in the cache | Such a block enters at its second miss |

They went in together, so I do not know what each gained by itself.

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
