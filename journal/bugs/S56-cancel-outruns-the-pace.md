# S56: a role with one grant could fill the log with its reads

**Found by** reading, as what [H10](H10-reader-fills-the-log.md) had left.

**How it showed.** Eight clients that cancelled each wait for their turn added 117 MiB in 1.8 s. The manual allows 64 MiB, and then 4 MiB a second.

**Cause.** The pace only held output back, so a cancel or a long message got round it.

**Fix.** The session's next statement waits for the turn too. If a cancel ends that wait, the statement fails, and its refusal is recorded without its text.

**What failed.** The first fix made the wait deaf to cancels. The `trailfix2` tester, a model, could then not end such a session, and still filled the log by pipelining.

**Cost.** A pipeline of long arguments is now slowed as it runs. Errors about values keep their text, so one cancel can still buy one such refusal.

**Short records.** The first 1 KiB of each was free, so lookups of random keys of 880 bytes were never paced. A batch holds each text once, and a lookup then adds some tens of bytes, so now only 128 are free.
In `short_reads_fill_log` the log had 2,612 MiB after 30 s on a release build, and has 284 on a debug build. The pace sets the second figure.
Through one projection, a role now gets about 4,500 reads a second if each has 1 KiB of arguments.
Charging the compressed size was weighed. A batch mixes roles, so one's noise would slow the others.

**The limit that stays.** Every read must be recorded, and the benchmark's own lookups add megabytes a second. Any rate that lets them through fills a disk in the end, as a role's inserts do.
A quota would refuse a pharmacy's ordinary reads. Trimming bounds the log's disks.

**A rate for each role,** from 0.7.0, lets the operator choose: `daybook.read_rate`. It uses the same wait as the pace of bytes, so pipelines, cancels and new sessions are already covered.
It counts records and not bytes, since that is the figure that an operator knows, and the pace of bytes still applies. A rate for the whole cluster would cost each read a message, so it is for each projection.
A refusal is counted but never held back, since it must be recorded. So a client that cancels every wait still adds refusals without text, at the speed of its round trips.

**Tests.** In `read_log/`: `cancel_outruns_the_pace`, `short_reads_fill_log`, `one_grant_still_fills_log`, `read_rate_caps_a_role` and `paced_session_cannot_be_ended`.
