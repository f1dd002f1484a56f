# The main job on separate machines

**Problem.** On separate machines 25,000 a second had met the limits in two minutes of five, while
`baseline` met them in four of four. One projection had stalled for 5 s. Twelve projections answered
only 2.5 times as many lookups as one.

The runs here are on 17 virtual machines of 4 cores and six load machines of 8, with 10 million
prescriptions: **one run each**, of 15 to 45 s. Waits are in ms. Final figures are in
[figures-0.2.0.md](figures-0.2.0.md), and the story goes on in [bottlenecks.md](bottlenecks.md).

## The first result was that nothing was wrong

The same commit, on newer machines with a 1.1 ms round trip and no other tenants' load, did this:

| Offered | Acknowledged | Write median / 1% | Lookup 1% |
|--:|--:|--:|--:|
| 25,000 | 25,021 | 4.3 / 7.6 | 3.7 |
| 100,000 | 99,893 | 6.5 / 12.7 | 5.2 |
| 150,000 | 149,908 | 7.5 / 24.6 | 6.3 |
| 220,000 | 217,471 | 328 / 854 | 9.2 |

So the earlier misses were mostly those machines, and I could not reproduce them. The read log, the
comparison (2 to 3% of a core) and merges were never shown to matter. At 220,000 no node was more than
about half busy. What remained was stalls of 70 to 300 ms, several a minute.

Three instruments found them: each host's longest lookup in each second (now in the tool's JSON), a
sampler of each thread's state, and kernel-to-kernel pings beside the load. *Which* hosts stall together
says where to look. All twelve is a load machine or the leader. Every fourth is one follower's share.

## Suspects

| Suspect | Test | Result |
|---|---|---|
| Links of unequal speed | Plain TCP between 60 pairs | **Yes.** Two zones: about 330 MB a second within one, mostly 50 to 80 across. A feed was 42 at 150,000 a second |
| A busy link stalls | Stalls against time; pings | **Yes.** One follower's projections stall together about every 10 s. No thread is blocked, and pings on that pair slow down |
| Freed memory | Freeing 512 MB on an idle machine, beside pings | **Yes.** The machine hands it back to its host 2 s later, and its network stops for 25 to 65 ms. The tool did this to itself for 10 s after reading its model |
| Our sockets' BBR | `cubic`, four times | No clear gain. Write 1% at 170,000: 23 against 50 and 28. At 180,000: 26 against 23 |
| Lost packets | TCP's counters | No. Most retransmissions were needless: the packet was only late |
| Whole machines pausing | A real-time sleeper on each core | No wake-up was 10 ms late |
| The log's syncs | Thread states | No wait of 25 ms was seen |
| Page faults | `perf`; never returning memory | A follower ran 223 ms without a pause, half of it clearing pages, but *after* a stall, while catching projections up. Without faults the stalls stayed |
| Four client threads beside the tunnel | `--threads 2` | Waiting for a core fell from 28-51% of one to 12-25%. Write 1% was 34 against 26 |
| The load machines | Their tunnel's CPU | Not for writes. For closed-loop lookups, **yes**: one tunnel thread carries about 85,000 requests a second |

**Wrong guess:** a 10 s period and a 200 ms stall are BBR's probe for the least round trip, so I was sure
that `cubic` would cure it. It did not. The tunnel's own connections may be doing the same, which I did not test.

The lookups' slowest 1% is a special place. Exactly 1% of lookups are histories, which wait for a fresh
commit point. So that figure is about the edge between the two kinds, and follows the commit's latency.

## Compress once for everyone

An entry was 275 bytes on the wire, and is 143 with zstd at level 1. The leader sends it four times and a
follower three. Compressing each stream would cost the leader's one thread four times 0.8 µs, more than all
its other work. So only a message's longest field is compressed, and the last four results are kept. A
follower's thread went from 17% of a core to 28% at 170,000 a second, and its tunnel from 17% to 10%.

Loopback, and batches under 8 KiB, are left alone. Compressing before encrypting lets an observer of the link
who can also write rows learn a little from sizes; a batch mixes at least 30 clients' entries, with their salts.

**It did not raise the ceiling** (223,240 against 217,471), which I had put down to the slow links. 3,000 clients
with one transaction each, at 13.4 ms from one to the next, cannot do more. What it buys is room: a feed
takes half of the slowest link and not nearly all of it, so a projection that has fallen behind can catch up.

## Leave a stumbling source at once

A projection waited 120 ms for its source. Meanwhile every client that wrote there was held, and the rest
could not carry the load, so each stall left a backlog on all hosts. Less patience all round would make a
distant or catching-up projection move for ever. So only a source that has kept up for a second loses it.

| At 180,000 a second | Seconds with a lookup over 45 ms | Write 1% |
|---|---|---|
| Before: 35, 35, 35 and 45 s | 9, 9, 8 and 13 | 23, 26, 26 and 37 |
| After: one minute examined, of three | 3 | 19; the others 23 and 21 |

Other changes landed between those builds, so this is evidence and not proof.

## Lookups on twelve projections

With six load machines, twelve gave 3.2 times one, and the load machines' tunnels were at 96% of a core. With 34
small ones they were under 50%, and twelve gave 11.1 times one. But the one was then slower, 75,000 a second against
159,000, so the ratio is of projections that were not full: each used 2.5 cores of 4, while its client threads
waited for a core almost as long as they ran. On the first machine again, with the same 1,200 connections, the newer build gave
85,000 to 118,000. Other tenants had taken more of that machine, so I do not know whether the code is slower.

## A rebuilt projection served while behind

Twice, at 145,000 a second, a projection was nearly 2 s behind in the minute of a rebuild. It started serving once
it had applied the first commit point that it was given, which by then was as old as the copy.

| Rule for starting to serve | Why or why not |
|---|---|
| Within some number of entries | Entries differ in size a thousandfold, and the rate does too |
| The last commit point applied was asked for lately | A projection with a long round trip would never serve |
| **Every commit point heard 100 ms ago is applied** | Chosen. The catch-up bound's own meaning of *current* implies it, so the bound is unchanged |

A projection that keeps up at a fixed distance would starve under that rule alone. So it also serves once 20 commit
points in a row were applied no sooner than its best. Counting points and not seconds keeps a stall from ending the wait.

**Wrong guess:** that the copy spoils `degraded` on one machine. At 160,000 a second I put three seconds between
the kill, the removal of the files and the restart. The slowest 1% of writes in those three seconds was 103, 10 and 30 ms,
and 9 to 19 in the others after the warm-up. So the kill costs most. Lookups on every host stalled for 100 ms then, while no
projection lagged by 10 ms, which points at the load tool as it redials.
With the tool's redial mended, the usual experiment at that rate met the limits: the slowest 1% was 14.9 for writes and 4.0 for
lookups, and the longest lag 23. Its worst second, 59 for writes, was still that of the kill. These are single runs of 20 s.

## Bulk writes outran a slow link

The preload failed twice of two, with `40003` and `YD003`, on a healthy cluster. It ran at 90 MB a second,
and projections across the zones received 47 to 70. The leader remembers a million keys, but in buckets of four, and one
full bucket makes a proposal too old. By that arithmetic, one that reads 3,000 keys usually fails when 100,000 keys behind.
The scenario `bulk-outruns-link` tells this story with small sizes.

| Option | Why or why not |
|---|---|
| Remember more | It only puts the failure off, since the backlog grows without limit |
| Wait for every feed | The leader does not see followers' feeds, and a paused projection would stop the cluster |
| The leader judges lag from snapshots | A long transaction looks the same as a slow projection, and so does one whose disk is full |
| **The projection asks, again and again** | Chosen. It alone knows that it has writers, is behind and is gaining from the pause. A dead one stops asking |

Only proposals of 16 KiB or more are held, and never a projection's own for its own sake. One that never catches up would
shut the others out, so each link gets 200 ms after a second of waiting. A link under about a sixth of the load's speed can
therefore still fall behind. Two slow projections also hold each other: with links at about a quarter of the load's speed,
one had writes time out in one simulated run of four. The cure has not been measured on real links of unequal speed.

My first version counted lag from *hearing* a commit point. It passed with small sizes and failed with the real ones:
a slow projection soon takes its feed from the leader, and the answers then wait behind 8 MiB of entries. It now counts from asking.

## The final figures were lower than the probes

Probes of 12 s met the limits up to 200,000 a second, on commit `18ad071` with the fastest machine leading. Full minutes of
`abe95f0` held only 140,000. The two commits were not compared with the same leader, so a slower build is not ruled out.

| Suspect | Evidence |
|---|---|
| The load tool's freed memory | **Yes, in part.** The allocator keeps freed memory for 30 s, which moved the tool's stalls out of the warm-up and into the minute: ten of 90 ms, 2 s apart. With `MIMALLOC_PURGE_DELAY=-1` they went, but 160,000 still missed |
| Which machine leads | Likely. A transaction cost the leader 4.2 µs on the fastest machine in the probes, and 5.1 to 6.8 on the others in the minutes. In the misses the median rises for seconds while lookups hardly slow, which is a queue at the leader |
| A fault test on neighbouring machines | Perhaps. The same leader at 140,000 cost 6.7 µs during it, and 5.1 to 5.4 afterwards |

## Not fixed: a node that catches up stalls everyone's writes

With one log replica down, copying a peer's files does no harm: the slowest 1% of most seconds is 7 to 12 ms at 25,000 a second. The bad seconds
are mostly the last one or two before the rebuilt projection serves, when it fetches the entries that it missed. Writes on *every* host then wait
50 to 400 ms, and two such seconds spoil a minute. Likewise, in the two runs examined, killing the leader cost under 0.1 s, and the longest wait came 6 s later, when
it returned and caught up.

The likely cause is that a log replica sends a backlog as fast as it can, on the thread and the link that also carry new entries, and with one replica down there is
less slack in the majority. I did not profile it. Pacing a catch-up feed is the first thing to try.

## Lookups did not scale eight times with 2,448 connections

Twelve projections gave 5.7 to 7.2 times one. Each used one core of four, and its tunnel 0.6, while a lookup took 3.7 ms: the closed loop
had too few connections for that round trip. One run with 7,344 raised twelve from about 610,000 to 855,000 a second, but lowered one from
about 100,000 to 64,000. So the ratio depends on the connections chosen. A fair test gives each projection the same number, which the tool does not do by itself.
