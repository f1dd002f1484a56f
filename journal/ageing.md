# The ageing run

**Problem.** No run had lasted longer than its retention period, so nothing showed whether costs level off once history expires.

`daybook bench` deletes no rows, and its model keeps every version. So the run has a small load of its own, `scripts/ageing-load.py`, in which each pharmacy owns its keys and knows every answer.

## The runs

All had five log replicas and three projections, on 32 cores with a load average of 60 to 240. The first four were of debug builds, and the rest of release builds. None passed, and no answer was wrong.

| Run | Offered a second | Period | What happened |
|---|--:|--:|---|
| 1 | 1,000 | 78 s | Only 476 were written. Each connection had to commit in 20 ms, so each now writes ten a second |
| 2 | 800 | 78 s | The rate held. A store grew steadily, through 58, 63 and 69 MB in the last three periods, and its snapshots with it. A log replica's memory went through 393, 438 and 454 MB |
| 3 | 800 | 78 s | It fell half a period behind, and stopped, while the load average was 200 |
| 4 | 500 | 45 s | A store went through 12.4, 12.8 and 12.8 MB. A projection's memory rose from 390 to about 1,000 MB, and the log replicas' was not level either |
| 5 | 1,000 | 78 s | The rate held for six periods, until builds began beside it, and the load ended half a period behind. `--keep-mib 32` |
| 6 | 1,000 | 78 s | With samples of the heap, and `--keep-mib 64` from here on. The rate held for three periods, and the load ended half a period behind |
| 7 | 1,000 | 78 s | With the cache's fix. I stopped it after two periods, since only about 850 a second were written |
| 8 | 1,000 | 78 s | The same, with 250 connections in place of 100, so that each could take longer. It still ended half a period behind, so that change was not kept |

In run 8 the load average reached 240. Two projections' threads for merging each ran for 14 s and waited 154 s for a core, so cleanup fell minutes behind and their stores reached 200 MB.
Its log replicas were within 15% in the last three periods, in memory (299 to 378 MB) and on disk (178 to 208 MB). They had both of the trials that are described under the log replicas' memory.

## What grew

I put the growth of run 2 down to the records of reads. A store keeps the last GiB of them, which so short a run never fills, and the load wrote its values into each query's text.
From run 3 on, the window is 1 MiB and the lookups are prepared, and the steady growth went. I changed both at once, and did not measure the records' share itself.

A store still gains a few percent a period. Stamps and the filters of old reads are never dropped, which would explain that.

The kernel's count of bytes written said 105 MB a second for each log replica in run 1, far more than they wrote. It probably counts a whole large page for each small synced write. The run counts the bytes passed to system calls instead.

## Memory

**A projection's rise is a bounded cache that fills.** These are one projection's means for each period, in MB:

| Run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 5, resident | 399 | 609 | 769 | 827 | 857 | 896 | 920 | 872 | 885 | 881 |
| 6, resident | 401 | 621 | 790 | 855 | 826 | 869 | 892 | 927 | 948 | 946 |

In run 6, [samples of the heap](../experiments/ageing-memory/README.md) showed 76 MiB live after 20 s, 325 after 220 s, and about 355 in the last three minutes. About 190 MB of that were blocks in the store's cache, which is its bound, beside a store of under 30 MB.
Nothing dropped the pages of a file that a merge had removed, so they stayed until newer ones pushed them out. The sweep now drops them, in one pass over the cache for all the files that it has removed.
`the_cache_does_not_grow_while_the_same_rows_are_rewritten` counts the cache's bytes through ten cleanups.

**What that saves in resident memory is not shown.** In run 8 the one projection whose cleanup caught up had 900 to 980 MB, with more connections than before.
The process is over twice its live heap. The allocator keeps freed memory for 30 s, and a hundred threads have heaps of their own, with 350 to 490 MB in huge pages.

The heap gained about 30 MiB after the cache was full. Blocks first taken for proposals were a third of that, and slowed toward the end. They may be among those that threads keep for reuse, which are bounded, but I did not confirm it.

**A log replica's memory has a peak at each trim,** of about 190 MB for 30 s, while its live heap is level at 120 MiB. It reads parts of up to 32 MiB back from the archives, and the allocator keeps that memory.
At this rate a trim comes every 130 s, so some periods hold a peak and others do not, and their means differed by up to 37% in run 5.
Run 8 tried two things together: dropping each part before reading the next, and giving memory back afterwards. Three of the five trims that I looked at still had a lasting peak, of about 100 MB. Neither is in the product.

## A log replica's disk

With `--keep-mib 32` a replica may keep less than one sealed segment, which takes 46 MB here. Each is then due for trimming at once, and probably waits until the archives have joined its entries into a part.
So in run 5 one replica's disk went through 144, 173, 163 and 143 MB. With 64, which holds a segment, every replica's disk was within 8% in the last three periods of run 6, and within 8% in those of run 8. The manual now suggests 64.
