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
