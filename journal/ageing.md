# The ageing run

**Problem.** No run had lasted longer than its retention period, so nothing showed whether costs level off once history expires.

`daybook bench` deletes no rows, and its model keeps every version. So the run has a small load of its own, `scripts/ageing-load.py`, in which each pharmacy owns its keys and knows every answer.

## The runs

All had five log replicas, three projections and debug builds, on 32 cores with a load average of 60 to 220. None passed, and no answer was wrong.

| Run | Offered a second | Period | What happened |
|---|--:|--:|---|
| 1 | 1,000 | 78 s | Only 476 were written. Each connection had to commit in 20 ms, so each now writes ten a second |
| 2 | 800 | 78 s | The rate held. A store grew steadily, through 58, 63 and 69 MB in the last three periods, and its snapshots with it. A log replica's memory went through 393, 438 and 454 MB |
| 3 | 800 | 78 s | It fell half a period behind, and stopped, while the load average was 200 |
| 4 | 500 | 45 s | A store went through 12.4, 12.8 and 12.8 MB. The manual has the rest |

## What grew

I put the growth of run 2 down to the records of reads. A store keeps the last GiB of them, which so short a run never fills, and the load wrote its values into each query's text.
From run 3 on, the window is 1 MiB and the lookups are prepared, and the steady growth went. I changed both at once, and did not measure the records' share itself.

A store still gains a few percent a period. Stamps and the filters of old reads are never dropped, which would explain that.

**Not explained:** a projection's memory rose from 390 to about 1,000 MB in run 4, beside a store of 13 MB, and reached 1,400 MB in run 2. Its settings allow 3.2 GiB.
Four minutes into run 3, two thirds of it was in transparent huge pages. A longer run on a quiet machine must show whether it stops.

The kernel's count of bytes written said 105 MB a second for each log replica in run 1, far more than they wrote. It probably counts a whole large page for each small synced write. The run counts the bytes passed to system calls instead.
