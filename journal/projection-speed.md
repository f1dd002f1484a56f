# The projections' share of the main job

**Problem.** After the log was reshaped, one machine was *slower* than with 0.2.0. In three turns each it saturated at 144,000 to
152,000 a second against 162,000 to 176,000, and at 140,000 the slowest 1% of lookups was 36 to 60 ms against 5 to 10.

All runs are on a quiet 32-core AMD EPYC virtual machine, with 1 to 3 million prescriptions, for 4 to 8 s. Each setting has **one run**
unless more are shown, and identical settings differed by up to a factor of two in the slowest 1%. Waits are the slowest 1% of
writes / lookups, in ms. The settings are `experiments/thread-settings/settings.patch`, which applies to `e7a2633`.

## Where the time went

| Cores at 140,000 a second | 0.2.0 | `f62957b` |
|---|--:|--:|
| Projections' client threads | 11.0 | 10.0 |
| Their links' threads | Among those | 2.5 |
| Applying | 1.5 | 2.35, with decompression |
| Syncing read records | | 0.9 |
| Flushing | 2.1 | 2.1 |
| Log replicas | 4.3 | 4.3 |
| Context switches a second | About 65,000 | About 160,000 |

A client thread's profile is flat, and over two fifths of it is the kernel. The store's part is about 14%.

**Wrong guess:** that `history()` lookups were slow for reading entries' times and actors. Timed apart, they take 3 to 4 ms more than
the others, which is their wait for a fresh commit point. On one machine the *ordinary* lookups' tail was as long as theirs.

## 1. Wake-ups for each batch

| At 130,000 a second | Waits | Saturates at, thousands | Kept |
|---|---|--:|---|
| 0.2.0 | 15 / 5.1, 17 / 4.8, 12 / 4.2 | 169, 185, 186 | |
| No change | 30 / 21, 29 / 18 | 162, 168 | |
| Read records not synced | 19 / 9.6 | 178 | No |
| The links' thread is one of the two that serve clients | 21 / 12.5 | 169 | Where a projection has two cores or fewer |
| One client thread beside the links | 43 / 28 | 170 | No |
| Three batches of proposals out, not eight | 21 / 13.5 | 166 | Yes, with a gap of at most 2 ms |
| 3 ms between the leader's batches, not 1 | 23 / 13.6 | 167 | 2 ms, on one machine only |
| Proposals under 16 KiB not compressed | 25 / 17 | 168 | None is, on one machine |
| Applying on the links' thread | 32 / 22 | 171 | No |
| Idle priority for the store's work | 23 / 16 | 173 | No: a report on every core would starve the flush |
| Scheduler slices of 0.3 ms for the links | 39 / 23 | 167 | No |
| `SCHED_BATCH` for client threads | 53 / 22 | 167 | No |
| Naps of 400 µs in client threads; 300 µs in the links' | 194 / 148; 27 / 16 | 171; 164 | No |

On separate machines of 4 cores, two client threads used 76% of a core where four used 100%, and the slowest 1% of lookups
was 17 ms against 20 to 24. So the default left two cores free, until threads came to [follow the load](request-cost.md#threads-that-follow-the-load).

## 2. Compressing for a neighbour

Feeds travel as the leader compressed them, and twelve projections on one machine each undid that. Sent plain on loopback,
applying fell from 2.2 cores at 130,000 a second to 1.6 at 140,000, and the log replicas' time did not measurably rise.

With these changes, a leader's gap of 2.5 ms and no syncs of read records, 140,000 gave 14 / 4.4 and saturation was 191,000. With
the gap at 1 ms it gave 18 / 8.7 and 184,000. In the same sittings 0.2.0 gave 17 to 32 / 4.9 to 10, and 172,000 to 187,000.

## 3. The read log's syncs

They are all of the gap that remains: see [read-log.md](read-log.md#outliving-a-power-cut). With a shared beat, 140,000 gives 19 / 12 to 13.

## Seen, and not followed up

- A careful transaction costs a client thread about a quarter more, spread over allocation, two more key lookups and the fingerprint.
  The foreign key's parent and the request's key are each read twice.
- Some virtual machines evict cold pages from the system's cache though memory is free. One projection then read its disk 50 times
  a second, and each such read moves its connections to another thread. Its part in long runs was not measured.
- A client that is idle for over 40 ms acknowledges each reply in a packet of its own. At about 60,000 a second that was 0.7 more
  packets for each request.

## Full minutes of `e1b8cb6`

In turn with 0.2.0, over 10 million prescriptions. *Stolen* is how long the 32 cores together waited for the host in that turn, which decided more than the build did.

| Turn | Stolen, s | A second | Write median | Write 1% | Lookup 1% | Limits |
|---|--:|--:|--:|--:|--:|---|
| 0.2.0 | 254 | 112,000 | 11.5 | 44 | 13.8 | **Missed** |
| | | 98,000 | 8.7 | 28.1 | 8.1 | **Missed** |
| This build | 10 | 98,000 | 6.6 | 13.8 | 9.6 | Met |
| 0.2.0 | 14 | 84,000 | 6.3 | 530 | 7.0 | **Missed** |
| | | 70,000 | 4.6 | 8.9 | 3.1 | Met |
| This build | 414 | 98,000 | 9.1 | 39.3 | 22.7 | **Missed** |
| | | 84,000 | 15.8 | 100 | 37.4 | **Missed** |
| 0.2.0 | 79 | 70,000 | 5.4 | 17.6 | 4.5 | Met |
| This build | 551 | 70,000 | 10.1 | 28.5 | 19.0 | **Missed** |
| | | 56,000 | 6.6 | 23.5 | 14.8 | **Missed** |

## Short runs with threads that follow the load

A draft of `221f698`, with higher thresholds and stretches of 128 KiB applied in place, took three turns with 0.2.0, for 8 s over 3 million prescriptions. The host took more from the draft's turns.

| Offered | Lookup 1%, draft | 0.2.0 | Acknowledged, thousands, draft | 0.2.0 |
|--:|---|---|---|---|
| 100,000 | 11.8, 9.5, 9.2 | 3.9, 3.7, 3.6 | 100 | 100 |
| 130,000 | 20.4, 28.6, 27.4 | 5.7, 5.1, 5.1 | 130, 128, 130 | 130 |
| 260,000 | 30, 43, 603 | 18, 15, 16 | 142, 137, 115 | 125, 183, 174 |

**Wrong guess:** that these runs foretold a minute's. I chose 0.2.0's rates from them, and all were too high, so its number is [unknown](figures-0.3.0/README.md#one-machine).

## `cfc2c4b` beside `baseline`

Three turns each on a busy host, for 8 s over 3 million prescriptions.

| Acknowledged, thousands a second | This build | `baseline` |
|---|---|---|
| Offered 120,000 | 95, 96, 91 | 96, 78, 98 |
| Then 230,000 | 91, 83, 85 | 57, 66, 59 |
