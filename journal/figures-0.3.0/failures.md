# One failing machine

What clients wait while one machine is dead, silent, slow or coming back. [Failover](../../docs/failover.md) has the mechanisms.
Waits are in ms. *Longest* is the longest write due within 2 s of the fault, and "1%" is the slowest 1%. *The limits* are 25 ms
for writes' 1% and 10 ms for lookups'. No answer was wrong in any run, and no fault gave a client of a healthy machine an error.

## The cluster

Five log replicas and twelve projections each had an AMD EPYC virtual machine on a shared host, with round trips of about 2 ms and 10 million prescriptions.
The log replicas and six projections had 4 cores. Four projections had only 2, and two had 8 and also ran the load. The build is `561f94b`, unless said.

| A calm minute | Write median | Write 1% | Lookup 1% |
|---|--:|--:|--:|
| 17,500 a second, without the clients of the projection that is made to fail | 7.5 | 18.2 | 9.2 |
| 25,000 a second | 9.8 | 25.8 | 13.6 |

So this cluster holds a little under 25,000 a second, and rows that are judged by the limits ran at 70% of that. The rest ran at 25,000.
Three of the small machines set that figure: at 60,000 their lookups' 1% was 25 to 42, and the others' 10 or 11. **No fault was run at 100,000**, or on a cluster that holds it.

To try the same faults on one machine, with each node in a network namespace:

```sh
sudo experiments/sick-machine/run --projections 4 --keep results \
    'leader:5 leader kill 10;25 leader pause 4;40 leader delay 8 30:--rate 10000 --connections 600'
```

## The leader

![The longest write in each tenth of a second, through three faults of the leader](../../docs/plots/failing-leader.svg)

The plot is one run of each release at 17,500 a second. 0.2.0 had 3 million prescriptions and eleven projections, and its hosts were quieter. Its figures below are from that run.

| The leader is | 0.2.0 | 0.3.0 | Floor | Target |
|---|---|---|---|---|
| Killed: longest | 119 | 90, 42, 62 | 300: met | 100: met |
| Back 10 s later | 222 | 35, 61, 42 | 300: met | 100: met |
| Paused for 4 s: longest | 661 | 218, 200, 178 | 400: met | 200: at it in the median, so **not reliably met** |
| Woken | 277 | 48, 56, 37 | | |
| Cut off for 4 s: longest | | 204, 198 | 400: met | 200: **missed** once |
| Without power for 7 s: longest | | 231 | 400: met | 200: **missed** |
| 30 ms late in sending: seconds until waits are usual | | 0.3, 0.6, 0.4 | 3: met | 0.5: met in the median |
| Capped at 80 Mbit/s, likewise | | 0.4, 0.3, 0.5 | 3: met | 0.5: met |
| Stopped for 40 ms in 50, likewise | Never | 0.5, 0.5, 0.5 | 3: met | 0.5: met |

In the plotted run, 0.3.0's longest writes were 118 and 137 for the kill and the return, and 238 for the pause. Four seconds into the second run with a late leader,
writes waited up to 363 with no election; the cause is not known. The power cut lost the replica's marker, but not its unsynced writes.

A silent leader costs its election timeout, which is 110 ms on a steady network and more after any recent stall, and then 60 to
110 ms to elect and to commit the writes that have piled up. [Three timeouts](../elections.md#the-timeout) were tried, and the one that meets the target
would depose healthy leaders. No minute held just one fault of the leader, so whether such a minute meets the limits was not measured.

## A follower or a projection

A minute at 17,500 a second for each figure. The failing projection's own clients and lag are counted apart.

| Fault | Write 1% | Lookup 1% | The limits |
|---|---|---|---|
| A follower and a projection both emptied, of 1.3 to 1.7 GB, and whole 22 to 26 s and 8 to 24 s later | 12.5, 12.7, 11.7 | 6.5, 6.6, 6.1 | Met |
| A follower down, and a projection emptied whenever it served | 13.0, 13.9, 20.3 | 7.0, 6.9, 9.1 | Met. Not run at 80% of the number |
| Followers killed, paused, stopped for 40 ms in 50, late and capped in turn; a projection paused, so stopped and killed | 15.4 | 7.5 | Met |

The first two rows are of `9865245`, before the last changes to fetching and to readers' threads. They meet the target of 1.2 times calm, but the calm minute was taken
later, on busier hosts, so that shows little.

With 36 million prescriptions, and the small machines losing up to 31% of their time to their hosts, the release **missed** the limits with or without a fault. A calm minute gave 57.7 and 23.5,
and the next, with a follower down and a projection rebuilding throughout, 49.2 and 20.9. At 25,000 a second, a minute with a projection emptied gave 98 and 39.

### A slow disk

A projection's disk was held to 20 operations a second, at 25,000 writes a second. For about 20 s it kept its clients, with waits of up to 973 now and then. Then it sent them elsewhere.
Its longest write took 1,078 and its longest lookup 1,820, and none failed. In an earlier run they were 1,082 and 978.

The floor, an answer or a refusal within the wait limit, is met. The target of one second is **missed**: it must be [late for a while](../../docs/failover.md) before it sheds.

## Three sites

The same machines, with round trips of 20, 40 and 50 ms imitated between three sites, at 25,000 a second. The log replicas lie two, two and one. Clients sit in two of the sites
and use projections in all three, so a wait includes up to 50 ms of their own round trip. They have 6,000 connections. With no fault, writes' 1% was about 130.

| Fault | Longest | Floor | Target |
|---|---|---|---|
| The leader paused | 654, 648 | 1,500: met | 600: **missed** |
| The leader's site cut off for 10 s, with two replicas | 738 | 1,500: met | 600: **missed** |

With that site gone, every round trip to a quorum is 50 ms, and a failover takes many. Its own clients had 171 writes end as unknown (`40003`).

## Elections with no fault

| Run | Minutes | By timeout | For slowness |
|---|--:|--:|--:|
| [Separate machines](separate-machines.md) of 4 cores at 116,000 to 145,000 a second, with overloads | 15 | 0 | 0 |
| This cluster: calm, offered 200,000 a second, and beside four entries of about 60 MB | 5 | 0 | 0 |
| This cluster: preloads, up to 60,000 a second, and faults of other machines. Partly `9865245` | 19 | 0 | 0 |
| `daybook demo` on two cores of a busy machine | 7 | 0 | 0 |

Behind the large entries, writes waited up to 7.8 s, and **176 requests failed** at the wait limit. Only one projection, of 2 cores, had a write wait over 5 s.
Under the overload, that one also sent its clients elsewhere.
