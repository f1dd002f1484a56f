# Mending an archive of very short parts is slow

**The problem.** `archives/mending_stalls_both_archives` allows 55 s for two archives to mend a part each. It has failed three times on 0.7.0-dev, each time on a busy machine. It is not fixed.

**How the time goes.** A mended part needs a checkpoint of an old size. For that, two replicas each read a tile of 256 entries from below the floor, and here each entry is a part of its own.
A replica that meets the folder's lost part turns to the bucket, and stays there. Each part is then loaded and proved, one request after another.

To show it, the bucket's process was stopped for a gap and run for 2 ms, again and again. The times are from the loss to the next archived row, in a debug build, and the script waits at least 10 s.

| Gap | Time |
|---|---|
| None | 11 to 13 s |
| 5 ms | 13 s |
| 15 ms | 23 s |
| 40 ms | 50 s, and twice over 55 |

So it waits for about a thousand requests in a row. A real bucket at 60 ms would take a minute.

**What was tried.**

| Change | With a gap of 30 ms | Verdict |
|---|---|---|
| None | 39, 40 and 41 s | |
| A short part's block is taken from the request that read its header | 35, 35 and 35 s | Kept. The guess had been 25 s |
| That, and no second reader of a tile while the first is getting on | 53, 52 and 53 s | Dropped. Later readers had been taken for a cost, and they help |
| A reader's success counts even if a later one has failed first | Over 55 s twice at 40 ms, as without it | Dropped |

**What is left.** The tree checks a tile against its parent, so a tile's parts need no proof of their own, if a bad tile makes the replica ask another archive. They could also be fetched many at a time.
Both change what a replica trusts, so they need the simulator and a tester.
