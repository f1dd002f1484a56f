# Chasing the main job's bottleneck

All one-machine runs here are on a quiet 32-core AMD EPYC virtual machine, 1 million prescriptions,
5 or 6 seconds, **one run each**. Runs differ by more than many of the effects, and the machine
differed between tables, so compare only within a table. The final figures are in
`docs/performance.md`.

## Where it started

`baseline` held 50,000 a second (slowest 1% 9.8 ms) and missed at 100,000 (37.8 ms). At 50,000 it
already used 60% of the machine, and the top two symbols of a projection, 21% together, were the
kernel's context switch and wake-up. So the first cost was per batch and per wake-up, not per entry.

## Attempts, at 150,000 a second offered

| Change, each on top of the last | Acknowledged | Write median / slowest 1%, ms |
|---|---|---|
| None | 133,751 | 389 / 874 |
| Each projection flushes at its own interval | 145,996 | 80 / 208 |
| The leader paces its batches | 143,205 | 75 / 322 |
| Projections pace theirs | 143,188 | 156 / 332 |
| Flush at low priority | 146,784 | 103 / 183 |
| Flush and merge at idle priority | 148,718 | 111 / 190 |
| ... with all data on tmpfs | 149,896 | 22 / 95 |
| ... on disk, with a 200 µs nap before waiting | 147,414 | 18 / 150 |
| ... one thread a projection, no nap | 138,506 | 339 / 507 |
| ... three threads a projection, no nap | 148,832 | 23 / 72 |

**Wrong guess:** I expected pacing to be the big gain. At saturation it gave nothing, because a busy
system batches by itself. What it and the nap buy is CPU below saturation: at 50,000 a second the
machine went from 36% idle (`baseline`, another sitting) to 49% with pacing and 58% with the nap, and the
nap took the slowest 1% from 14.8 to 9.9 ms. On separate machines at 50,000 a second, acknowledging on
the leader's word, pacing gave 10.8 / 29 ms against 11.9 / 39 without. Idle priority was dropped: it was no
better than `nice`, and another program could starve the manifest.

The simplest change, spreading the flushes, gave the most. Twelve copies of one program fed the same
entries do everything at the same instant.

## Attempts, at 140,000 a second

| Change | Write median / slowest 1%, ms |
|---|---|
| mimalloc 3 | 30 / 104 |
| mimalloc 3, never returning memory | 30 / 148 |
| The C library's allocator | 15 / 100 |
| jemalloc | 10 / 54 |
| jemalloc, with 500 µs naps in the server and the load tool | 10 / 51 |

Allocation is about 13% of a projection's client threads, nearly all cache misses. jemalloc looked
best in two sittings, but its build needs `make`, and the build is to need only a C compiler. It stays
out. mimalloc 2 and the C library were alike in the second sitting (130,000 and 131,400 acknowledged,
against 136,000 for jemalloc).

**Failed, then right:** starting write-back every 256 KiB (`sync_file_range`), so that a large file would not
reach the shared disk in one burst ahead of the log's sync. It gave 181 / 260 ms against 16 / 106 without
(10 / 47 on tmpfs), and I removed it. But those runs were saturated, and too short to hold a merge. Later, with
cleanup running at only 25,000 a second, the slowest 1% of writes was 36.5 ms against 6.5 without it, while
lookups were untouched. So I measured the disk alone: twelve writers of 64 MiB at 26 MB a second, beside a loop
of 8 KiB syncs, twice each.

| The writers | The loop's longest sync |
|---|---|
| Sync once, at the end | 391 and 465 ms |
| Start write-back every 2 MiB | 18 and 21 ms |
| Sync every 2 MiB | 18 and 24 ms |

Write-back every 2 MiB is in.

## What a small preload hid

With 10 million prescriptions, 120,000 a second fell to 82,000 acknowledged. All twelve projections were
merging the preload at full speed, on 11 cores; `nice` does not help when cores share caches and
execution units. No 6-second run had ever reached a 32-way merge. A crowded projection now gives
merging a fifth of a core, rising to a whole one as runs pile up.

## Where the time goes now

At 140,000 a second, cores in use: the projections' client and apply threads 13.7, the load tool 4.2,
flushes 2.2, the leader 0.75, the four followers 1.4, sealing 0.9, Merkle trees 0.6, log writes 0.4.
That is 172 µs a transaction, before merges, where 250,000 a second allows 128 with no core idle. In the
projections' 98 µs nothing dominates: about a quarter is sending the reply (kernel TCP), a fifth applying
(twelve times 1.4 µs), a fifth running SQL and reading the store, and the rest is receiving, allocation and
page faults. Seven cores stay idle while runnable threads wait for three cores' worth of time, and
waits climb before the CPU runs out.

Only a new design would double this: projections on one machine sharing one store, which removes eleven
twelfths of applying, flushing and merging; and a thread for each core with `io_uring` in place of two
system calls a request.

## On separate machines, the tuning did not show

The limit there is the lookups' slowest 1%, and the tunnel alone takes 5.5 ms of its 10. `baseline` met the limits at
25,000 a second in four runs of four, and the tuned build, with every feature on, in two of five. I expected the
opposite, after the leader's word took 3.7 ms off the median at 50,000. Suspects, none tested: the read log's batches,
the comparison's scans, throttled merges that now run for longer, and other tenants. One projection also stalled for
5 s. Only its connection to its source fell silent, which fits a worker thread blocked in a disk read, with that
connection's task queued behind it. Direct plans read the store on the network threads, so a slow disk can do that.
