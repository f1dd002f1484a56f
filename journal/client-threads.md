# Which thread serves a connection

All runs are on one 32-core AMD EPYC (Zen 5) virtual machine, with the main job and 1 to 3 million prescriptions,
for 5 to 25 seconds, one run each.

Since these runs, the number of threads [follows the load](request-cost.md#threads-that-follow-the-load).

## The problem

At 200,000 a second the projections' client threads were more than half of all CPU time, and their profile was flat:
no function above 4%, and the top ones were the first touch of something (an allocator's free list, a
session's statement table, a future's state). With 250 connections on a projection, each is cold when its turn
comes. `--threads 1` cost 36 µs a transaction where two work-stealing threads cost 48.

## A way to measure small differences

The same build at the same rate cost 80 µs a transaction at one time and 96 twenty minutes later, so one run after
another could not show a 5% change. But a cluster has twelve projections that get the same load. Starting them with
different builds or settings in turn, and dividing each group's thread time by its own commits, puts
every variant under the same noise. Identical settings in two such runs differed by 1 µs. The tables marked
*side by side* were taken that way.

## Options

| Threads of a projection | µs a transaction | Waits at 250,000 a second: write 1%, lookup 1% |
|---|--:|---|
| Two, stealing each other's tasks (`950fea9`) | 48 at 200,000 | Not comparable: the disk stalled it (`shared-disk.md`) |
| One | 36 at 200,000 | 18.9, 11.8 |
| One, and a thread that applies | | 16.6, 10.3 |
| Two that keep their connections | | 14.8, 6.4 |
| Two that keep their connections, and a thread that applies (`424cde8`) | 39.5, and 8.3 applying, at 280,000 | 15.3, 7.9 |

**Wrong guess:** I expected connections that stay put to bring two threads down to the cost of one. Side by side, one
thread still costs 36.2 µs against 42.9. About a third of that difference is waking twice as often. The rest is
probably what the threads share (the desk's lock, and the counts of views, catalogs and plans) and proposals that one thread
makes and the other frees; I did not separate them. One thread is not the default for `up`, because it is 75 to 85% busy at 250,000 a
second and its queue then decides the waits.

The applying thread gains nothing in a steady run. It stays because no other thread can now take over a
connection whose own thread is applying a 64 MiB entry or a backlog. Stretches under 24 KiB are applied where they
arrive, so a quiet cluster pays no extra wake-up.

The price of staying put is that two busy connections may share a thread while another is idle. Long statements
have threads of their own, so this concerns only key lookups and small writes.

## Small things, side by side

| Change | Client thread, µs a transaction | Kept |
|---|---|---|
| `send` for `writev`, and statement names inside their table | 44.8 to 42.9 | Yes |
| Freed memory kept for 30 s, not 1 s | 47.1 to 45.1; page faults in 22 s from 125,053 to 273; about 110 MiB more at the peak | Yes |
| No huge pages | 47.1 to 49.0 | No |
| jemalloc | 41.8 to 43.8; with huge pages 41.5 | No |
| The C library's allocator, with huge pages | 41.8 to 46.9 | No |
| Naps of 150 or 1,000 µs, not 400 | 42.9 to 45.8 and 40.3; the group's share of the load, which follows its speed of reply, +5% and −9% | No |
| No pacing of proposals | 42.9 to 43.6; share +6%, at the leader's cost | No |

I found the page faults while looking for stalls of 60 to 100 ms, which began in the second when the page cache had filled
the machine. The kernel's counters showed direct reclaim and compaction, which a fault on a huge page does in
the faulting thread. I did not reproduce those stalls in the comparison, so that they are gone is an inference.

`speed.md` had jemalloc ahead of mimalloc. That was one run after another, and did not survive this method.

## No gain, one run after another

- **Fat link-time optimisation, one code unit:** 44.7 µs against 44.5, for a build several times as long. The time goes
  to waiting for memory, not to instructions.
- **Pinning each client thread to a core:** 34.5 µs against 34.5.
- **Idle priority for flushes, merges and sealing:** client threads waited for a core just as long (2.75 cores' worth
  against 2.76). They wait behind each other.

Not built: `io_uring`. The system calls' own entry, file lookup and `epoll` are about 5% of a client thread.
The 20% under them is TCP's work for each segment, which a ring does not remove.
