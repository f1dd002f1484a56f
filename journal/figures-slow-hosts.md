# Figures from slow hosts

An earlier build, `de0badc`, in turn with 0.2.0, each with 10 million prescriptions. These runs led to [tails.md](tails.md), and
[the current figures](figures-0.3.0/separate-machines.md) replace them. *Current* below means that build, and † one from half an hour before it.
Waits are in ms, and "1%" is the slowest 1%.

## The machines

| | |
|---|---|
| Five log replicas, twelve projections, eight for the load | AMD EPYC virtual machines with 4 cores and 16 GiB, on shared hosts that took up to 26% of one's time |
| Round trip, idle | Medians of 1.0 to 4.9 ms between pairs, most of them 1.3 to 2.7 |
| The log machines' links | 203 to 236 MB a second. The benchmark asks for 250, but no other machines were to be had |
| The network | A tunnel with 60 kB packets. It runs on the machines' own cores, and took 1.3 of the leader's |
| A log replica's write and sync, under load | 0.3 to 0.5 ms on a follower, and 0.5 to 1 on the leader |

These machines are much slower than those on which 0.2.0 [held 140,000](figures-0.2.0.md), so only the comparison carries over.

```sh
daybook lead log4
daybook bench --url-file admin.url --lead HOST:7000 --helpers 7 --rate 50000 --warmup 5
daybook bench --url-file admin.url --join HOST:7000    # on the other seven
```

## The number

**About 50,000 a second, and no higher than 0.2.0's.** The floor of 1.5 times 0.2.0 is **missed**. This build met the limits at 50,000 in one minute of three, and missed
the others by 0.2 ms or less. 0.2.0 met them there in one of two, and in its one minute at 75,000. Every finished minute is listed, in the order taken.
Each began soon after a start or a preload, and the hosts' other work changed from one to the next.

| Build | A second | Write median | Write 1% | Lookup median | Lookup 1% | Longest lag | Limits |
|---|--:|--:|--:|--:|--:|--:|---|
| 0.2.0 | 25,000 | 8.1 | 16.0 | 1.9 | 8.0 | 82 | Met |
| 0.2.0 | 50,000 | 10.6 | 20.8 | 2.2 | 10.2 | 44 | **Missed** |
| Current † | 50,000 | 8.9 | 20.8 | 2.5 | 10.1 | 51 | **Missed** |
| Current † | 75,000 | 10.1 | 25.4 | 2.6 | 10.5 | 41 | **Missed** |
| Current | 50,000 | 8.0 | 15.3 | 2.2 | 8.6 | 23 | Met |
| 0.2.0 | 50,000 | 9.9 | 19.3 | 1.8 | 8.7 | 81 | Met |
| Current | 50,000 | 9.5 | 20.2 | 2.6 | 10.2 | 60 | **Missed** |
| 0.2.0 | 75,000 | 10.1 | 22.8 | 2.0 | 9.6 | 64 | Met |
| Current | 90,000 | 10.2 | 26.6 | 3.0 | 15.0 | 51 | **Missed** |

The lookups' limit decides it. One lookup in a hundred is a history, which needs three round trips, and so takes nearly 10 ms on this network at any load.
Every lookup is also about 0.4 ms slower than in 0.2.0, probably because its [record](../docs/read-log.md#modes) is now synced before the answer leaves.

**The ceiling is 1.3 times 0.2.0's.** Offered 300,000 for 15 s, this build † acknowledged 168,797 a second, and 0.2.0 128,029. With other machines leading, 0.2.0 did 114,299 and
142,868. The projections' machines and the leader's are then 70% busy, and no thread is full: 3,000 clients each take 18 ms from one write to the next.
[The journal](bottlenecks.md) has the profile, and the designs tried.

## Other loads

One run each.

| Load | Result | Floor | Target |
|---|---|---|---|
| Five minutes at 60,000, which is above the number | Write 1% 20.7, lookup 1% 12.2. Writes passed 25 ms in 25 seconds of the 300, at no regular period | **Not shown**: 80% of the number was not run | |
| `--careful` †: a request id, a reason and a foreign key | A minute at 40,000 met the limits: 22.2 and 8.9. The ceiling is 130,299, or 77% | 70%: met | 85%: **missed** |
| `--zipf 1.01` † | A minute at 50,000 met the limits: 20.6 and 9.2. The ceiling is 163,006, or 97% | 80%: met | 95%: met |
| `busy-row` †, 3,000 connections, 5 s | 207,649 a second. In a pipelined `BEGIN` 177,164, and with four round trips 64,117 | No errors: met. 0.2.0 was not run here, and did 230,000 on faster machines | The number: met |
| 27 a second for 15 s, just after a start | Median write 8.1, against 9.0 for 0.2.0 | 0.2.0's: met | About 6.5: **missed** |
| 25,000 a second for 20 s † | Median write 8.1, as for 0.2.0 | 0.2.0's: met | About 6.5: **missed** |
| `jump` †: idle, then 25,000 | Write 1% of the first second 21.0 | 25: met | 10: **missed** |
| `lookups --projections 1,12 --auditors 200` †, 5 s | 21,670 a second on one, and 269,253 on twelve: 12.4 times | Eight times: met | Eleven: met |

The target for a median write is three round trips, a sync and 0.5 ms. With 200 connections each, the projections' lookups were not at their most.

A history larger than memory and `--logins` were **not run** on these machines. On faster ones, 0.2.0
[met the limits](figures-0.2.0.md#more-history-than-memory) with the first at 25,000.

## PostgreSQL

PostgreSQL 18.6 held **4,000 a second**, and acknowledged about 7,500 at most. It ran on other machines of the same kind, so the comparison is rough:
a primary and a load machine of 8 cores, and four standbys of 4. It had 3 million prescriptions, and `scripts/postgres-peer`'s settings with `max_wal_size=8GB`.
Every minute is listed, in order. On faster machines it [held 10,000](figures-0.2.0.md#postgresql).

| A second | Pool | Write median | Write 1% | Lookup 1% | Limits |
|--:|--:|--:|--:|--:|---|
| 5,000 | 256 | 8.6 | 40.1 | 8.7 | **Missed** |
| 7,500 | 256 | 36.4 | 1,116 | 8.8 | **Missed** |
| 2,500 | 256 | 5.7 | 71.9 | 6.6 | **Missed** |
| 2,500 | 256 | 5.9 | 13.4 | 8.3 | Met |
| 4,000 | 64 | 6.6 | 17.6 | 9.2 | Met |
| 1,500 | 256 | 4.8 | 10.1 | 7.5 | Met |

Offered 30,000 for 10 s, it acknowledged 6,960 a second with a pool of 256, and 7,310 with 512. A pool of 64 was not tried above 4,000.

## What a transaction costs

Each cell is this build, then 0.2.0. The auditors' queries are included. CPU is the process's own, and bytes include TCP/IP headers.
Followers and projections are each the middle of two to four machines.

| At each build's ceiling † | CPU, µs | Its busiest thread, µs | Bytes in | Bytes out | Packets in and out | Bytes written to disk |
|---|---|---|---|---|---|---|
| Leader | 7.9; 9.0 | 3.1; 5.7 | 166; 276 | 592; 587 | 0.13; 0.10 | 325; 441 |
| Follower | 4.4; 7.4 | 2.3; 3.9 | 146; 145 | 440; 447 | 0.03; 0.03 | 311; 439 |
| Projection | 10.2; 10.0 | | 168; 168 | 27; 40 | 0.19; 0.20 | 157; 158 |

| At 50,000 a second | CPU, µs | Its busiest thread, µs | Bytes in | Bytes out | Packets in and out | Bytes written to disk |
|---|---|---|---|---|---|---|
| Leader | 17.4; 15.8 | 10.3; 11.1 | 256; 302 | 660; 646 | 0.54; 0.59 | 390; 471 |
| Follower | 9.2; 10.4 | 4.1; 5.6 | 162; 156 | 478; 461 | 0.13; 0.08 | 402; 471 |
| Projection | 18.8; 16.7 | | 189; 183 | 41; 44 | 0.34; 0.34 | 297; 229 |

The leader's busiest thread takes 54% of 0.2.0's time at the ceiling, so the floor of half is narrowly **missed**. It
[does the core's work as well as the sockets'](stages.md) while it has the time, which was quicker than sharing them out.

| Peak resident memory, MiB | Current, over six minutes | Current †, at its ceiling | 0.2.0, at its ceiling | Target |
|---|--:|--:|--:|---|
| Log replica | 420 | 629 | 336 | 1,024: met |
| Projection | 1,042 | 767 | 1,061 | 2,048: met |
