# A write on a quiet cluster

The target at 27 writes a second is four round trips, one sync and 0.3 ms. Version 0.1.0 missed it on one machine,
1.9 ms against 1.65. Everything here is from one 32-core AMD EPYC virtual machine with 17 nodes on one disk.

## Where the time goes

`perf record -a -e raw_syscalls:sys_enter,raw_syscalls:sys_exit,sched:sched_waking` during `scripts/benchmark idle`
gives every thread's steps on one clock. These are medians in µs, of 42 writes on each of a projection's two threads.
Tracing added about 0.15 ms in all.

| Until | On the thread that has the links | On the other |
|---|--:|--:|
| The load tool sends, from waking | 19 | 26 |
| The projection reads | 74 | 108 |
| It has run the SQL, and sends the proposal | 192 | 262 |
| The leader reads | 85 | 84 |
| The third replica starts its sync | 385 | 358 |
| The third sync ends | 463 | 405 |
| The leader sends its word | 183 | 149 |
| The projection reads | 69 | 71 |
| It replies | 59 | 144 |
| The load tool reads | 68 | 86 |
| The whole write | 1,658 | 1,786 |

**Wrong guess:** I expected to find a nap, a pacing timer or a second sync. There is none. The path has eight wake-ups
of a sleeping thread, or ten from the other thread, at 40 to 90 µs each. All the code between them runs on cold caches.

The surprise was the sync. In a loop it takes 102 µs, which is how `scripts/benchmark sync` measured it. With 37 ms of rest
before each, the same write and sync take 479 µs, with no Daybook in the test (476 with `O_DIRECT | O_DSYNC`). So the
0.3 ms is spent by the disk before any of this code runs. The script now prints both.

## Designs

Five clusters ran side by side for 10 s, once, so that all met the same noise. The code is in the commit
"Try two ways to shorten a quiet cluster's write".

| Design | Median write, ms | Median lookup | The cluster's cores |
|---|--:|--:|--:|
| As it is | 1.61 | 0.31 | 0.91 |
| A follower that has been quiet for 3 ms syncs on its own thread | 1.42 | 0.32 | 0.91 |
| Replicas and the projection poll while a lone write is under way | 1.54 | 0.31 | 1.09 |
| Both | 1.41 | 0.31 | 1.02 |
| One thread a projection (`--threads 1`) | 1.45 | 0.30 | 0.93 |

None is kept.

- **Syncing on the follower's own thread** saves two wake-ups. But nobody knows beforehand which sync will stall, and
  the follower answers no heartbeat meanwhile. A stall of a disk that the replicas share would then stop fresh reads, and could
  cost an election, where now it only delays writes. That is too much for 0.19 ms.
- **Polling** buys 0.07 ms with a fifth of a core, which on a small machine is taken from the threads being waited for.
- **One thread** is already a setting. [client-threads.md](client-threads.md) says why it is not the default.

In that run the allowance was 1.64 ms by the loop's sync and 2.02 by the rested one, with a lookup as the round trip. The
figures are in [those of 0.2.0](figures-0.2.0.md).
