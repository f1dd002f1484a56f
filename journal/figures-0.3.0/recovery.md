# Recovery

How long an emptied or lagging node takes to be current: serving, with all that had committed a moment before.
[Catching up](../../crates/fetch/README.md) describes the mechanism. A share is the old bytes each second, from the node's start until it is current, over what live
traffic leaves of the link. Each figure is one run, and no answer was wrong.

| What | Floor | Target | Result |
|---|---|---|---|
| An emptied projection of 5 GB or more, under load | 70% | 90% | **Missed**. On the [cluster for failures](failures.md#the-cluster), 8.35 GB took 92 s, the last 22 after a load of 25,000 a second had ended. Under load it came at about 55 MB/s, from a donor of 2 cores that had no time to spare, though others had. The link was not measured. An earlier build reached 71% with 6.7 GB, at 25,000 a second. |
| An emptied node, from 200 Mbit/s to 220 MB/s, idle and under load | 1.2 times the bytes; 70% | 90% | At most 1.16 times the bytes. Over 90% at 200 Mbit/s; 76% or more on faster links, so the target is **missed** there. |
| 400,000 entries behind | 2 s | 0.5 s | 0.79 and 0.99 s on separate machines; 0.84 to 0.94 s on one. Target **missed**. |
| The same as the third failure, with 0.2.0's store of about 140 MB | 2 s | 0.5 s | 0.82 to 0.86 s on 32 cores. Target **missed**. With everything on 8 cores, 1.65 to 2.39 s: floor **missed**. |
| The same with 1,467 MB still to copy | | | 8.3 s, nearly all of it the link's time. No store of over about 350 MB can meet 2 s on that link. |

## Separate machines

Four machines: one of 8 cores with the load and two log replicas, and three of 4 cores. One of those had the donor, which also served all clients, and one
had only the recovering node and an idle or following neighbour. The round trip to each source was 1.3 to 1.6 ms. One TCP stream, measured once for half a second, carried
186 MB/s from the donor and 221 MB/s from the log replicas. The build lacked the release's last three small changes to the budget and the trial.

The load offered 25,000 writes a second. The one projection took only 17,700, with or without a refill, so the donor had no processor time to spare.

| Emptied | Load | Old bytes | Time | Received, over what it needed | Share |
|---|---|--:|--:|--:|--:|
| Projection | None | 1,239 MB | 6.67 s | 1.07 | About 100% |
| Log replica | None | 1,068 MB | 5.67 s | 1.02 | 85% |
| Projection | Yes | 1,250 MB | 8.48 s | 1.06 | 82% |
| Log replica | Yes | 1,120 MB | 5.40 s | 1.01 | 96% |

| A projection under that load, paused until 400,000 entries behind | Current after |
|---|--:|
| Twice, while serving. It applies about 560,000 a second. | 0.99 s, 0.79 s |
| Emptied, and paused just as it began to copy 1,467 MB | 8.28 s |

## One machine

The release's build, with 8 nodes and the load on 8 cores that did nothing else, and a capped link for each recovering node.

```sh
PRELOAD=5000000 LOAD_SECONDS=50 scripts/recovery daybook /tmp/recovery 200 25000 log projection
scripts/benchmark --preload 200000 --projections 3 third-failure catch-up
```

| Link | Writes a second | A log replica: old bytes, time, bytes received, share | A projection |
|---|--:|---|---|
| 200 Mbit/s | None | 450 MB, 19.1 s, 1.03 times, 94% | 512 MB, 19.2 s, 0.91 times, 97% † |
| 200 Mbit/s | 25,000 | 439 MB, 23.8 s, 1.06 times, 91% | 674 MB, 35.0 s, 1.04 times, 93% |
| 1 Gbit/s | None | 452 MB, 4.1 s, 1.05 times, 88% | 512 MB, 5.0 s, 1.16 times, 82% |
| 1 Gbit/s | 25,000 | 820 MB, 9.0 s, 1.05 times, 76% | 869 MB, 9.2 s, 1.07 times, 78% |

† Of the bytes that it received. Those were fewer than a peer's files, so it probably replayed the log.

A projection replays for about half a second before a copy wins, which weighs on a small store: 200 MB at 1 Gbit/s took 1.27 to 1.36 times the bytes, and 66%.

| Current after, three runs | 32 cores, with a load average of 19 from other work | 8 cores |
|---|---|---|
| 400,000 entries behind | 0.94, 0.84, 0.93 s | 1.35, 1.62, 1.34 s |
| The third failure | 0.86, 0.82, 0.84 s | 2.08, 2.39, 1.65 s |

In the third failure, an emptied projection is paused while it copies, until a burst of 100,000 writes a second has left it 400,000 entries further behind.
It must then copy the files and apply those entries at once.

With 17 nodes and 15,000 writes a second on 8 cores, the last projection served 0.41 to 0.56 s after every node was killed and started again.
The [fault runner](../../docs/guarantees.md#how-it-is-tested) checks promise 5's bound, and [the journal](../catching-up.md) has the designs that were tried.
