# Separate machines

This build (`561f94b`) and 0.2.0 in turn, on the same machines, each with 10 million prescriptions preloaded.
Waits are in ms, and "1%" is the slowest 1%. In the runs listed, no request failed with an error and no answer was wrong.

## The machines

| | |
|---|---|
| Five log replicas and twelve projections; five for the load | AMD EPYC virtual machines on shared hosts, with 4 cores and 16 GiB; with 8 cores |
| Two zones | The log is in one, and at least eight projections are in the other |
| Round trip, idle | 0.9 to 1.9 ms within a zone, and 1.1 to 2.5 across |
| Links | 190 to 280 MB a second between log machines, where the benchmark asks for 250. 36 to 78 across the zones |
| The network | A tunnel with 60 kB packets. It takes about half a core of the leader and of each projection |
| A log replica's write and sync, under load | 0.2 to 0.3 ms on a follower, and 0.3 to 0.6 on the leader |

```sh
daybook lead log1
daybook bench --url-file admin.url --lead HOST:7000 --helpers 4 --rate 135000 --warmup 8
daybook bench --url-file three.url --join HOST:7000    # on the other four
```

Each helper's URL names three of the projections, which spares its tunnel and keeps the load even. After a restart, the stores' files
were read once to fill the page cache. Both builds were driven in the same way.

## The number

**135,000 a second, where 0.2.0 held 115,000.** That is 1.2 times, so the floor of 1.5 is **missed**. This build's three turns held 125,000, 135,000 and 145,000.
Every minute is listed, in the order taken.

| Turn | A second | Write median | Write 1% | Lookup median | Lookup 1% | Longest lag | Limits |
|---|--:|--:|--:|--:|--:|--:|---|
| 0.2.0 | 115,000 | 8.4 | 16.2 | 1.6 | 6.8 | 97 | Met |
| | 125,000 | 9.8 | 30.2 | 1.8 | 8.1 | 116 | **Missed** |
| This build | 135,000 | 9.7 | 25.4 | 2.4 | 9.9 | 146 | **Missed** |
| | 125,000 | 8.7 | 20.9 | 2.4 | 9.0 | 52 | Met |
| 0.2.0 | 115,000 | 12.2 | 5,407 | 1.7 | 8.7 | 193 | Spoiled |
| | 105,000 | 9.5 | 39.9 | 1.5 | 7.5 | 97 | **Missed** |
| This build | 135,000 | 8.9 | 19.6 | 2.4 | 8.2 | 111 | Met |
| | 145,000 | 9.3 | 23.7 | 2.5 | 10.02 | 82 | **Missed** |
| 0.2.0 † | 115,000 | 10.0 | 1,449 | 1.8 | 8.2 | 84 | Spoiled |
| | 105,000 | 8.2 | 15.4 | 1.5 | 6.5 | 61 | Met |
| This build | 135,000 | 8.8 | 19.1 | 2.4 | 8.2 | 48 | Met |
| | 145,000 | 11.3 | 24.7 | 2.6 | 9.0 | 69 | Met |

0.2.0 cannot be told which replica should lead, so leaders were restarted until the right one did. The *spoiled* minutes began during that, and say nothing about 0.2.0.
It is therefore credited with its best turn, and not its median. † marks runs in which another log machine led it.

The projections set the limit. Their machines are 70 to 80% busy, a fifth of that with the network, and the slowest requests belong to those on the busiest hosts.
No thread of the log is half busy. Offered 300,000 for 10 s, this build acknowledged 198,825 a second, and 0.2.0 † 181,130.
[The journal](../tails.md) has the profile, and the designs tried.

## Other loads

One run each. Shares are of 135,000.

| Load | Result | Floor | Target |
|---|---|---|---|
| Five minutes at 116,000, or 86% | Write 1% 19.7, lookup 1% 8.4. Writes passed 25 ms in ten of the 300 seconds, at no regular period | 80%: met | 95%: not run |
| `--careful`: a request id, a reason and a foreign key | Missed at 95,000, or 70%, on a new cluster: 29.5 and 12.6. Before that it missed at 101,500 (56.5 and 19.1), and acknowledged 121,657 of 123,250 | 70%: **missed** | 85%: **missed** |
| `--zipf 1.01` | 116,000, or 86%, met the limits: 20.7 and 9.8. At 137,750 lookups missed: 23.6 and 10.5 | 80%: met | 95%: not shown |
| 27 a second, for 20 s | Median write 6.0, against 4.8 for 0.2.0 † | 0.2.0's: **missed** | **Missed** |
| 25,000 a second, for 5 s and for 15 | Median write 7.4 and 7.1, against 5.3 and 5.3 †. A stall of 214 ms made the second miss the limits | 0.2.0's: **missed** | **Missed** |
| `jump`: idle, then 25,000 | Write 1% of the first second 14.7 | 25: met | 10: **missed** |
| `lookups --projections 1,12 --auditors 200`, 5 s | 39,388 a second on one, and 282,617 on twelve: 7.2 times | Eight times: **missed** | **Missed** |
| More history than memory, a minute at 25,000 | Met the limits: 16.0 and 8.7. Stores held 8.8 GB, and a file in memory left 3 GB of each machine. It was still being filled as the load began | | |

The careful runs came last, when lookups were slow even at 25,000 a second (a median of 3.8). The hosts may have been busier, but no bare run was taken beside them.

The quiet medians' cause is not known. A build from 26 minutes earlier, with the same path for writes, gave 5.5 and 5.8 on another cluster on these machines, against 0.2.0's 5.3 and 5.9.
The [rest for a whole millisecond](../entry-times.md), which depends on the machines' clocks, may be part of it. The target is about 5 ms here.

Twelve projections' lookups were probably held by the five load machines, whose tunnels were 90% busy at that rate in other runs. The earlier build, with cold stores, gave 13,690 and 219,618.

### One row

`busy-row`, with 3,000 connections for 4 s each. The builds took turns three times. Each cell is commits a second, in that order.

| | This build | 0.2.0 † | The medians' ratio |
|---|---|---|--:|
| `SET x = x + 1` alone | 280,889; 264,632; 263,902 | 218,246; 238,612; 234,122 | 113% |
| In a pipelined `BEGIN` | 235,847; 215,691; 226,068 | 200,780; 205,138; 209,828 | 110% |
| With four round trips | 76,640; 70,391; 70,352 | 77,766; 79,412; 79,579 | 89% |

The first row has the floor, 90% of 0.2.0, and the target, the number. Both are met.

## PostgreSQL

PostgreSQL 18.6 **met the limits at no rate tried**, and acknowledged 7,461 a second when offered 30,000. Its primary had 8 cores, and its four standbys were the log's followers.
It had 3 million prescriptions, one load machine, a pool of 128, and `scripts/postgres-peer`'s settings with `max_wal_size=8GB`. These runs were in the same late period as the careful ones.
On other machines it [held 4,000](../figures-slow-hosts.md#postgresql) and [10,000](../figures-0.2.0.md#postgresql).

| A second | Write median | Write 1% | Lookup 1% | Limits |
|--:|--:|--:|--:|---|
| 7,000 | 12.4 | 84.2 | 12.5 | **Missed** |
| 5,000 | 10.1 | 74.1 | 12.1 | **Missed** |
| 3,000 | 8.5 | 26.7 | 11.0 | **Missed** |

## What a transaction costs

Each cell is this build, then 0.2.0. The auditors' queries are included. CPU is the process's own, and bytes include TCP/IP headers.
Followers and projections are each the middle of three or four machines.

| At 125,000 a second | CPU, µs | Its busiest thread, µs | Bytes in | Bytes out | Packets in and out | Bytes written to disk |
|---|---|---|---|---|---|---|
| Leader | 8.2; 6.8 | 3.0; 4.6 | 167; 279 | 645; 666 | 0.23; 0.21 | 351; 432 |
| Follower | 5.0; 5.5 | 2.5; 3.0 | 152; 146 | 497; 492 | 0.07; 0.04 | 351; 435 |
| Projection | 12.8; 9.3 | | 174; 168 | 28; 38 | 0.21; 0.20 | 225; 202 |

| At each build's ceiling † | CPU, µs | Its busiest thread, µs |
|---|---|---|
| Leader | 7.1; 6.2 | 2.2; 3.9 |
| Follower | 2.8; 5.2 | 1.5; 2.8 |
| Projection | 10.0; 8.1 | |

The leader's busiest thread takes 57 to 65% of 0.2.0's time, so the floor of half is **missed**. What is left on it is the sockets, TLS and
decoding. A second such thread [made commits slower](../stages.md).

A projection takes over a third more CPU than 0.2.0's, and a lookup is 0.6 to 0.9 ms slower at the median. Each lookup's [record](../../docs/read-log.md#modes) is now synced
before the answer leaves, the comparison of rows takes 12% of a core and not 3%, and more threads are woken.

| Peak resident memory, MiB, of eight machines | This build | 0.2.0 | Target |
|---|--:|--:|---|
| Log replica | 673 | 461 | 1,024: met |
| Projection | 1,480 | 1,143 | 2,048: met |
