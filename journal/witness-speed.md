# What witnesses cost on one machine

**Problem.** [Witnesses](witnesses.md) were to take the number from 25,000 to 60,000 or more. Their first timing looked far worse than 0.4.0's: at 60,000 a second,
lookups waited 150 ms in two runs of three. All figures here are from 5 + 12 nodes and their load on a 32-core AMD EPYC virtual machine with one disk, where a synced 4 kB write took 0.16 ms.
There are a million prescriptions unless said. Waits are in ms.

## The roofline

| A record's wait | |
|---|--:|
| The floor: one sync, and two hops over loopback, which I put at 0.05 each | 0.26 |
| A lone client's whole lookup | 0.7 to 0.9 |
| At 60,000 writes a second: median, and slowest 1% | 1.6, 4.7 |
| At 80,000, in the calmest run | 2.5, 7.8 |
| The same with the rings' sync left out, only to measure | 1.4, 6.0 |

So under load the sync is under half of the median, and under a quarter of the tail. The rest is threads waking: a lone lookup makes 18 context switches, and
the slowest 1% of wake-ups took 2 ms while 7 cores were idle. With no record sent or awaited, 80,000 a second had a write 1% of 11 to 18 and a lookup 1% of 4 to 6.
Even free records would not give 150,000.

## First wrong guess: a regression

Forty-two turns of 4 s followed the time that the host took from the machine (*steal*, in `/proc/stat`), and little else. At 60,000, as median / slowest 1%:

| Cores stolen | Records | Writes | Lookups |
|--:|---|---|---|
| 9.4 | None | 31 / 84 | 4.3 / 41 |
| 10.2 | Witnesses | 44 / 98 | 350 / 640 |
| 9.9 | One commit at a time, as in 0.4.0 | 22 / 43 | 1,862 / 2,451 |
| 6.4 | None | 15 / 34 | 1.9 / 14 |
| 6.4 | Witnesses | 18 / 43 | 10 / 31 |
| 2.8 | Witnesses, with a later fallback | 10 / 25 | 5.0 / 17 |

Witnesses do cost writers something, but the host was most of it. From then on, settings took random turns of half a second within one run.

## Each change by itself

A figure is the median, over a setting's turns, of a turn's slowest 1%. Three runs are listed in each cell. The host took 1.1, 0.2 and 0.9 cores.

| At 80,000 | Writes | Lookups | The record | Kept |
|---|---|---|---|---|
| As it was | 41, 21, 34 | 22, 12, 18 | 14, 7.8, 11 | |
| No records at all | 18, 11, 14 | 6.0, 3.9, 5.0 | | |
| No sync of the ring | 39, 19, 31 | 20, 7.6, 13 | 11, 6.0, 6.6 | |
| **The ring syncs when the log does** | 29, 16, 25 | 17, 9.7, 14 | 14, 7.8, 10 | Yes |
| It syncs on a beat of 1 ms | 46, 16, 24 | 23, 9.1, 14 | 16, 8.6, 11 | |
| Of 2 ms | 43, 18, 32 | 25, 11, 17 | 17, 7.8, 11 | |
| **Slices of 0.3 ms, but for writers and background work** | 58, 23, 34 | 29, 9.2, 16 | 12, 6.0, 7.2 | Yes |
| Background work at idle priority | 49, 19, 30 | 26, 9.1, 15 | 12, 6.6, 8.6 | |
| Those two | 48, 24, 28 | 19, 8.4, 13 | 9.3, 5.5, 7.8 | |
| The leader is left out | 58, 17, 33 | 36, 9.6, 18 | 19, 7.2, 12 | |
| Only three witnesses | 57, 15, 29 | 37, 9.9, 18 | 22, 10, 14 | |
| One message out at a time | 33, 20, 30 | 23, 13, 21 | 16, 9.3, 13 | |
| Projections send on a beat of 2 ms | 46, 22, 30 | 24, 12, 15 | 14, 9.3, 10 | |
| A history's record goes with its poll | 72, 29, 38 | 40, 9.7, 18 | 17, 7.2, 12 | |
| The commit is asked for after 100 ms, not 10 | 48, 22, 30 | 21, 11, 16 | 14, 7.8, 11 | |
| Files go to the disk in pieces of 128 KiB, not 512 | 43, 19, 29 | 20, 11, 16 | 13, 7.2, 10 | |

| At 60,000 | Writes | Lookups |
|---|---|---|
| As it was | 26, 22, 27 | 12, 7.0, 13 |
| The ring syncs on a beat of 2 ms | 10, 11, 9.1 | 7.2, 7.4, 6.1 |
| Only three witnesses | 16, 12, 15 | 9.0, 8.5, 12 |
| Short slices and idle priority | 25, 23, 34 | 11, 7.3, 6.1 |
| No records at all | 7.9, 8.6, 7.9 | 2.8, 2.9, 2.8 |

**The rings' syncs hurt writers more than readers.** Five of them, back to back, never let the disk rest. Waiting for the log's next write was the one change that helped both in every run.
A beat would also slow a cluster that only reads. The ring and the log stay separate files, so the protocol, the model and the simulator are unchanged.

**Short slices** cut the slowest 1% of wake-ups from 2.0 to 2.3 ms to 0.7 to 1.0, and the record's tail in every run. For the lookups themselves the gain is within the noise.
Idle priority did about as much, but a flush takes the applier's lock, and on a busy machine could hold it with no core.

**Fewer witnesses** make a reader wait for the slowest, and would need a timer and a rule for a dead one. They gained 12 to 18% for 64 clients that only read.

**A history's record with its poll** showed no gain here. It would also change a promise that the fault runner checks: the record would name the applied position, and not the one that its client is told,
and a read that ran again would have two. A void mark sent after it would not reach a copy that a barrier had taken meanwhile. So it was not built.
On separate machines it would save histories a round trip, and is untried.

## Clients that only read

One projection, 100,000 prescriptions, three runs of 2 s, before the two changes above. Twice 0.4.0 was wanted, and is **missed**.

| Lookups a second | 0.4.0 | Witnesses |
|---|---|---|
| 1 client | 726, 707, 730 | 1,265, 1,084, 1,392 |
| 64 | 24,896, 25,512, 26,804 | 39,158, 39,903, 39,174 |

## A whole minute

`42e573c` in turn with 0.4.0, each run on a new cluster with 10 million prescriptions, and with its own build's load tool. No request failed, and no answer was wrong.

```sh
scripts/benchmark --preload 10000000 --seconds 60 --flags '--warmup 5' --rates 60000 ladder
```

| At 60,000: median / slowest 1% / longest | Cores stolen | Writes | Lookups | Limits |
|---|--:|---|---|---|
| 0.4.0 | 0.12 | 5.1 / 10.2 / 35 | 7.6 / 14.6 / 35 | Missed |
| Witnesses | 1.04 | 6.6 / 18.3 / 56 | 3.8 / 10.5 / 29 | Missed |
| 0.4.0 | 0.77 | 5.9 / 12.3 / 37 | 8.8 / 18.1 / 45 | Missed |
| Witnesses | 0.30 | 6.5 / 12.7 / 41 | 3.7 / 7.9 / 33 | Met |
| 0.4.0 | 0.07 | 5.2 / 10.2 / 39 | 7.8 / 14.6 / 39 | Missed |
| Witnesses | 0.05 | 5.5 / 10.4 / 51 | 3.2 / 6.7 / 36 | Met |

So 60,000 holds in the median. [gathering.md](gathering.md) has higher rates.

## The sync itself

On a like machine, in a program of its own, with other work on the disk. A synced append of 200 bytes to a filled file took 0.3 ms alone, 0.4 as one of five, and 0.55 as one of ten.
Direct writes with `O_DSYNC` took the same, and so did a file that was filled in large pieces. The block layer's trace shows the data, then the inode whenever its time has moved, then a flush, each waiting for the last.
This file system has no journal, and writes the inode even for `fdatasync`. I found no safe way for a program to avoid that.

## The experimental build

It is `experiments/live-settings/witnesses.patch` on `2c5d87c`, merged with `35ae043`. `TURNS='a 19=2000 7=300' scripts/benchmark --rates 80000 --seconds 63 y` gives rows of the table.

| Settings | Change |
|---|---|
| 18, 5, 15, 16, 17 | No records; no sync; no witnesses; ms before the commit is asked for; batches out |
| 19, 14, 13, 3 | µs to wait for the log's write; the ring's beat; the senders' beat; one message out |
| 4, 10, 0 | Witnesses left out (`L`, `LL`); a history's record with its poll; KiB in a piece |
| 6, 7 | The background's policy; the slice in µs |
