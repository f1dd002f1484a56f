# Trying to halve a projection's CPU time

**Problem.** A projection took 10 µs for each transaction of the cluster at the ceiling, and 19 at 50,000 a second, no less than in 0.2.0.
The aim was half. It was **missed**: the one change kept saves a fifth under a light load, and about a twentieth under a heavy one.

## Method

Projections of one cluster ran [side by side](client-threads.md#a-way-to-measure-small-differences) with different settings, on AMD EPYC virtual machines of 8 and 32 cores, for 8 to 15 s.
Each had 250 writing connections and 830 lookups a second, as one of twelve does. There was one log replica, and two to four projections, so each
applied fewer entries than in a full cluster, and proposals came back sooner. The machines have no performance counters, so all profiles are of time.
Identical settings differed by 1% in one run, but settings that otherwise tied were once 9% apart. The settings are `experiments/request-cost/settings.patch`, which applies to `829b846`.

## Where it goes

**Wrong guess:** that applying is the cost, since every projection applies every entry and serves only a twelfth of them. Checking the chain and filling
the tail took about 0.55 µs an entry, and flushing 0.5, where a client's request took 60 to 70.

| A projection of a full cluster at 130,000 a second, on 4 cores | % of a core |
|---|--:|
| Client threads | 73 |
| Links | 19 |
| Flushing | 14 to 21 |
| Applying | 14 |
| Comparing rows | 12 |
| Syncing read records | 8 |

Flushing costs two or three times as much there, and the top of its profile is the first touch of new pages of the system's cache.

With 10,000 writes a second of its own, a projection's threads slept and woke 10,000 to 15,000 times a second. Switching and waking were over a quarter of its time.
The rest is flat: the largest function of a client thread had 1 to 3%, and sending on sockets 10%. The row that an `UPDATE` reads, with all other searches for a key, is at most a tenth.

## Options

| Change | The projection's CPU time | Kept |
|---|---|---|
| One thread for clients, links and applying | 25 to 27% less, with the same waits | While the load is light |
| Two threads, of which one has the links | 9 to 10% less | When one is not enough |
| One thread for clients, and one for the links | 8 to 12% less | No |
| Applying up to 128 or 256 KiB where it arrives, not 24 | No gain in a full cluster | No |
| Profile-guided optimisation | 6, 12 and 15% less | No |
| A stack of freed blocks for each thread, in front of the allocator | 1 to 2% less | No |
| Prefetching a connection's 8.5 kB of state before each poll | 0 to 4% less | No |
| The program's code on huge pages | 2 to 3% *more* | No |
| Long scheduler slices for background threads | In a program of its own, a woken thread already displaced them at once | No |

The three that concern caches were each run three times. I expected a tenth from the first, since taking a block from the allocator's cold list leads the profile.

A profile-guided build needs an `llvm-profdata` of the compiler's own version, two builds and a training run, or else a stored profile of 4.6 MB that ages with every commit.
`cargo build` would not make it, so the figures would be of a program that few people have.

## Threads that follow the load

One thread cannot be the setting. In a full cluster at 130,000 a second it took 116% of a core in all against 139 on a fast machine, and fell behind on a slow one.
So a projection starts with one, adds more when any works for 60% of the time, and gives one up after a second in which the others could have done it all in 50% (`221f698`).
A connection moves between two requests. The fixed default is gone, and a heavy load can have every core.

| A projection's own writes a second | Three threads, % of a core | Following the load | Threads that it chose |
|--:|---|---|--:|
| 2,100 | 54, 52 | 44, 43 | 1 |
| 4,200 | 65, 69 | 51, 56 | 1 |
| 8,000 | 93, 84 | 88, 79 | 2 |
| 15,000 | 106, 103 | 99, 98 | 2 |

The two runs of each swapped places. Their median writes were within 0.1 ms of each other, and neither had the shorter tail.
In a full cluster on 4 cores, three threads then beat two for the writes' waits. So the shares became 50% and 35%, and readers got threads of their own (`55a6ce5`).
That gives back some of this saving; the table was not taken again.

My first rule for giving a thread up counted the links' own thread as one that could take clients. A test with a steady load showed it going back and forth for ever.

Not built: hashing two entries at once, which by the profile would save 1%; and reusing removed files for new ones, to keep their pages.
