# Mending an archive of very short parts is slow

**The problem.** `archives/mending_stalls_both_archives` allows 55 s for two archives to mend a part each. It has failed three times on 0.7.0-dev, each time on a busy machine.

**How the time went.** A mended part needs a checkpoint of an old size. For that, two replicas each read a tile of 256 entries from below the floor, and here each entry is a part of its own.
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

**What was chosen.** After a part of at most 64 KiB, a replica lists the next 64 and fetches the short ones, up to eight at a time. It keeps those that chain on with no gap, and proves only the last.
The chain carries that proof back to the others, so it trusts nothing new. If the proof fails, it proves the first part alone, as before.

`parts_of_one_entry_are_proved_a_run_at_a_time` reads 880 parts of one entry in fewer than 1,100 requests. From the code, each part took about three before. The tests of forks, lost parts and overlaps now read through in runs too.

Two other ways were weighed. Skipping the proofs for a tile would have needed a way to blame one archive for a bad tile. Going back to the sound archive helps only if that one is near.

**What is left.** The script was not timed with this change. Three runs on an overloaded machine were stopped before they had set up their archives. The fetches side by side have run only against the bucket in memory, where they take turns.
