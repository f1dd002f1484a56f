# Chasing the main job's bottleneck

All one-machine runs here are on a quiet 32-core AMD EPYC virtual machine, 1 million prescriptions,
5 or 6 seconds, **one run each**. Runs differ by more than many of the effects, and the machine
differed between tables, so compare only within a table. The final figures are in
`journal/figures-0.3.0/README.md`. Threads are in `client-threads.md`, the store in `store-cost.md`, the disk's queue in
`shared-disk.md`, and the network in `separate-machines.md`.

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
against 136,000 for jemalloc). A better method later found jemalloc no faster (`client-threads.md`).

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

## Short runs met 200,000, and full minutes missed 120,000

Two things happen only in a long run.

**The load tool stopped.** All twelve hosts stalled together for 30 to 200 ms at seconds 8, 16, 33 and 66, and the tool's own
send delay was as long. Those are when each of its threads had recorded 2^18, 2^19, 2^20 and 2^21 requests: its lists doubled.
Near the limit, a 200 ms pause leaves a backlog for most of a second, which is more than the 1% allowed. It now makes
room beforehand (`8cc1c93`), and its longest send delay at 210,000 a second was 16 ms. I had been looking for these stalls in the server.

**The disk tires.** At 180,000 a second the cluster ran well for 20 s, and then a sync went from 0.1 ms to between 1 and 4, with
the disk at 600 MB a second. I first took that for a cap on bandwidth. But `dd` overwrote 4 GB at 2.2 GB a second for as long as I
let it. Over 44 GB of distinct blocks it fell to 500 or 600 MB a second after about 22 GB, in both of two runs, and recovered in 4 and 24 s.
So there is an allowance of recently written blocks, probably the host's cache.

| Bytes written for a transaction | |
|---|--:|
| Twelve flushes | 1,400 |
| Twelve merges, at the pace that a crowded projection allows | 600 to 1,500 |
| Five sealed logs | 700 |
| Five open logs, which overwrite the same few files | 1,400 |

| Attempt | Result |
|---|---|
| Rest for 70 s after the preload, which alone writes most of the allowance | At 190,000 a second, the slow spell began at second 43 and not 20 |
| Merge in a lull. The preload left about 20 runs, short of a tier, so 12 GB was merged during the minute | Kept (`7554abc`). With the rest, the disk stayed quick for a whole minute at 190,000 a second. |
| Let runs pile up further before merges speed up | Not built. It would move work just past the measured minute, and real peaks last hours. |

What was left was the start and the tool again. A cluster that has been idle takes up to 5 s to work off its first moments at
190,000 a second, so the warm-up is 10 s. Then the slowest 1% of writes stayed between 27 and 31 ms in four of five minutes from 160,000 to 190,000, hardly following the rate.
The tool keeps freed memory for 30 s, as the nodes do, and hands it back in mid-run. With that switched off, 140,000 gave 13 to 17 ms and 175,000 still
gave 32, so I do not know how much it mattered. The worst seconds come mostly after second 30, when merges have begun.

## Where the time goes

Cores in use at 200,000 a second, with 3 million prescriptions and no merge running:

| Threads | Cores | µs a transaction | The least it could be |
|---|--:|--:|---|
| Projections' client threads | 11.1 | 55 | About 20: a third is the kernel's TCP, and TLS and one key lookup must be paid |
| The load tool | 3.5 | 18 | 11, which is the kernel's |
| Applying, twelve times | 1.8 | 9 | 3.7, for SHA-256 |
| Flushing, twelve times | 1.7 | 8.5 | 1 to copy the bytes |
| The leader's thread | 0.8 | 3.9 | 1.6 for its sockets, TLS and SHA-256 |
| Four followers' threads | 1.3 | 6.3 | 3.3, likewise |
| Sealing, Merkle trees, log writes and the comparison | 2.2 | 11 | |

The last column is the share of each profile that no design here could drop, so it is an estimate. Merges add 6 to 13 µs.
Outside SHA-256, no function has 2% of the machine. The same work cost 69 µs a transaction in one run and 96 in the run before
it, so this machine's own speed moves more than anything below.

| Attempt, with the data in memory | Result |
|---|---|
| Scheduler slices of 0.3 ms for the threads that clients wait on, switched every 3 s within one run | At 190,000, the median second's lookup 1% fell from 7.4 to 5.6 ms. At 210,000 it was 9.5 and 9.8. Not kept. |
| Likewise: client threads pinned; background work confined to eight cores; idle priority | 6.8, 5.2 and 7.6 ms at 190,000. Confining gave 11.5 at 210,000. Not kept. |
| A log replica on a pool of three threads (`3e4598f`) | Offered 290,000: 259,000 and 292,000, against 266,000 and 290,000. A quiet write took 1.02 ms against 0.82. |
| The log's core on a thread of its own, beside one for its sockets | At 220,000, the median write took 7.3 ms against 6.9. A quiet one took 1.06. |
| At most 0.5 ms between the leader's appends, not 2 | At 220,000 the median fell to 5.2 ms, but offered 290,000 it gave 273,000 and 268,000, with lookups slower. |

**Wrong guess:** the leader's one thread was 78% busy, the busiest in the machine, and two fifths of that was its sockets.
I was sure that sharing those out would raise the ceiling. It did not. At the ceiling a fifth of the machine is idle and no
thread is full. With 3,000 clients of one transaction each, 270,000 a second means 11 ms from one to the next, and a write waits
its turn at eight busy threads on its way round.

Only a new design would reach 250,000 for a minute here: projections on one machine sharing one store. That removes eleven
twelfths of applying, flushing and merging, about 25 µs a transaction, and three quarters of the new blocks. It would also make
those projections one witness instead of twelve, and helps no real deployment, where each has its own machine.
