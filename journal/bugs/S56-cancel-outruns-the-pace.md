# S56: a role with one grant could fill the log with its reads

**Found by** reading, as what [H10](H10-reader-fills-the-log.md) had left.

**How it showed.** Eight clients that cancelled each wait for their turn added 117 MiB in 1.8 s. The manual allows 64 MiB, and then 4 MiB a second.

**Cause.** The pace only held output back, and a cancel ended that wait.

**Fix.** A cancel skips at most the last 2 s of the wait.

**Cost.** A role that is further behind than that finds its cancels slow.

**The limit that stays.** Every read must be recorded, and the benchmark's own lookups add megabytes a second. Any rate that lets them through fills a disk in the end, as a role's inserts do.
A quota would refuse a pharmacy's ordinary reads. Trimming bounds the log's disks.

**Test.** `read_log/cancel_outruns_the_pace`.
