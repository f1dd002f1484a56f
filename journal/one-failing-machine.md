# One failing machine, on one machine

`scripts/benchmark --rates 40000 --seconds 6`: release builds, 5 + 12 nodes and the load on 32 EPYC cores, a million prescriptions. Waits are in ms, and each figure is one run.
Every run is listed. None had a failed request or a wrong answer. Six seconds cannot show whether a minute meets the limits, and a killed leader did not return inside its run.

## Before entries went in parts

`0ca5276d`, in turn with 0.4.0. The host took 8%, 9% and 2% of the cores' time from this build's runs, and 7%, 2% and 4% from 0.4.0's.

| | 0.4.0 | This build | Floor |
|---|---|---|---|
| Calm: writes' 1% | 31.9, 15.2, 7.5 | 12.5, 38.3, 10.2 | |
| Calm: lookups' 1% | 116, 36.1, 10.7 | 7.7, 23.5, 6.2 | |
| Leader killed: longest write | 34, 26, 24 | 31, 180, 33 | **Missed** by 7 in the median. Calm runs had longest writes of 21 to 74 |
| The same: longest lookup | 49, 31, 30 | 17, 224, 12 | Met in the median |
| Leader paused: longest write | 179, 167, 221 | 174, 200, 176 | Met |
| The same: longest lookup, with histories | 165, 159, 582 | 110, 110, 117 | See below |
| Leader cut from the projections: longest write | | 307 | Met |
| Follower paused: writes' 1%; lookups' | | 75.3, 12.9, 10.4; 137, 8.0, 6.6 | Met in the median |
| Follower emptied, likewise | | 255, 18.4, 12.6; 630, 13.0, 9.1 | Met in the median |
| 9,000 connect at once: longest write | | 2,967, with an election | **Missed** |
| 60 MiB: longest write; lookup | | 3,018; 1,960 | **Missed** |

The first run's stalls beside a paused and an emptied follower, the latter with an election, were not traced.

## After

`d6e8b041`. The host took under 1%.

| | Writes' 1% | Lookups' 1% | Longest write | Longest `AS OF` | Floor |
|---|---|---|---|---|---|
| Calm | 7.9, 7.2, 7.8 | 4.8, 4.5, 4.7 | 15, 41, 36 | 10, 10, 11 | |
| Follower killed, and back | 9.9, 8.4, 7.7 | 6.2, 5.3, 5.1 | 62, 15, 25 | 17, 10, 24 | Met |
| Follower slow | 10.2, 9.9, 8.6 | 6.9, 6.7, 5.9 | 24, 20, 28 | 20, 30, 12 | Met |
| Projection emptied | 12.1, 14.4, 12.6 | 6.9, 7.8, 7.9 | 26, 36, 37 | 19, 24, 30 | Met |
| Leader paused | 88.6, 83.9, 78.7 | 5.8, 5.9, 5.5 | 166, 142, 139 | 14, 19, 18 | Met |
| 60 MiB, without parts (`8ab3d0f8`) | 1,001, 572, 1,139 | 517, 187, 26 | 2,166, 1,153, 1,487 | 1,125, 536, 801 | |
| 60 MiB | 637, 686, 693 | 201, 194, 144 | 711, 773, 773 | 1,081, 754, 598 | **Missed** |

- **A lookup of the past waits for no election.** The 110 ms were lookups of histories, which are fresh reads. The tool now tells them apart.
- **At 200 Mbit/s,** with no other load, 60 MiB crossed a projection's link 1.04 times and a replica's 1.05 times (`scripts/recovery`, one run).
- **Lookups still wait beside 60 MiB.** The guess is that those ask for a position after the entry, which must be applied first. It was not checked.
- **The crowd** is 9,000 threads of `pgbench` on the nodes' own cores. Held to 8 of them, it took 15 s in place of 8, and the longest write was 127. That is a gentler load, so it does not meet the floor.
  It suggests that the clients' own work starves the nodes. A crowd from another machine would tell.

## The three misses, traced

`72702ca6`'s changes, in a build with a switch for each, on the same kind of machine. The host took at most 0.2%. Every run is listed, and none had a failed request or a wrong answer.

**A killed leader is met, with no change.** The longest writes were 33, 25 and 20 ms, in turn with 0.4.0's 47, 15 and 33. Both this margin and the earlier miss are within the noise.

**The crowd is still missed.** A login costs libpq 5.5 ms for TLS and 5.8 ms for the password, and 250 threads of one `pgbench` spent three times as much again in the C library, probably on locks.
Even at the lowest priority, 9,000 of them outweigh the nodes. The server decides when each may begin, so it now has a line. Every socket is accepted at once either way, so the kernel's queue is not the cause.

| Logins at a time, on each projection, for up to 15 s | Longest write | Elections | The crowd took |
|---|---|---|---|
| No limit, and the table of descriptors grows as before | 3,703 | 1 | 8.2 s |
| No limit | 3,847 | 1 | 9.0 s |
| 16, and the table grows as before | 1,885 | 1 | 8.6 s |
| 16 | 2,154, 1,208 | 1, 1 | 8.7, 8.3 s |
| 4 | 235 | 0 | 9.8 s |

Four met the floor, once. But a tester [showed](limits-of-pacing.md) that JDBC waits only 5 s for the answer to its request for TLS, so that line failed logins, which is worse than slow writes.
It now ends after 3 s. That should shield writers from about 3,000 such clients, and leaves the rest of 9,000 to come at once. **That build was not timed.**
A second line after TLS was not built, since half of the work comes before it. Growing the table at the start gained nothing that these runs can show.

**Lookups beside 60 MiB are still missed.** The guess was right: the long waits are for positions after the entry. Writes there are acknowledged before any projection has applied it.

| | Longest write | Longest `AS OF`, from when it was due | From when it was sent: before the entry | After it |
|---|---|---|---|---|
| As before | 744, 907 | 1,002, 906 | Both under 50 | 1,001, 905 |
| Memory is touched as parts come | 1,426 | 1,622 | 287 | 1,036 |
| And the log writes it with no copy | 658, 1,042 | 561, 1,205 | Under 50; 80 | 560, 1,183 |
| And syncs each 4 MiB | 715, 708 | 945, 641 | 55; under 50 | 945, 640 |

The gains are within the noise. After the commit, each follower must send 180 MiB, and each projection hash and copy 60, so no tuning reaches 100 ms. Two designs would, and neither was built:
sending projections the bytes before they commit, or answering past an entry that is known not to touch the table. Holding acknowledgements back would only move the wait to writers.
