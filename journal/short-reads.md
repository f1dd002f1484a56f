# Short reads, and the first read behind deleted keys

Unless said, figures are from one AMD EPYC virtual machine of 8 cores that held one log replica, one projection and pgbench.

## Where the time went

**Problem.** From 64 clients, five shapes ran at 0.30 to 0.44 of PostgreSQL's rate. The earlier diagnosis was processor time in the executor.

**Wrong guess.** I expected planning on each execution, or a hop to another thread. There was neither: all these shapes keep a plan and run on the connection's thread.
In a pipeline, which leaves only the query's own cost, a third to a half of a read through an index was fetching blocks: a `preadv2`, the handle's lookup, the checksum, and a
search from the block's first record.

Without a pipeline the machine was a third idle. Even one key gave only 45,000 to 60,000 a second against PostgreSQL's 100,000, and a lone client waited 0.61 ms with a
sync of 0.12. So the rate is 64 divided by a chain of waits: the poll for a commit point, then the record's sync, with a thread to wake at each step.
Waking and switching threads was about a fifth of all busy time.

The stages can be left out one at a time, with `AS OF` and a role whose reads are not recorded. These are the latest ten, from 64 clients, in thousands a second, for two runs of 2 s.

| Waits for | Before the overlap below | After it, with the host slower |
|---|---|---|
| The poll and the sync | 49, 49 | 49, 44 |
| The poll | 88, 82 | 72, 70 |
| The sync | 71, 90 | 82, 74 |
| Neither | 149, 172 | 151, 150 |
| PostgreSQL | 122, 136 | 111, 112 |

So the executor alone passes PostgreSQL, and each wait about halves the rate.

## Fewer wake-ups

The same read, three interleaved runs of 2 s each. The host's speed drifted by a third between rounds. `experiments/short-reads/wake-ups.patch` applies to `7ca857a`.

| Setting | Thousands a second | Kept |
|---|---|---|
| Eight client threads, four polls in flight, one thread that syncs | 41, 47, 48 | |
| Three client threads; four | 51, 57, 56; 49, 49, 58 | No: the count now follows the load |
| One poll in flight; two | 37, 45, 60; 41, 40, 56 | No |
| Two threads that sync | 41, 37, 49 | No |
| A sync starts only when its thread's other readers have run | 37, 41, 59 | No |
| The links' thread adds the record, so the client's thread sleeps once less | 52, 55, 71 | No: with four client threads it gave 50, 55, 59, which is little more than four alone |
| PostgreSQL | 118, 116, 142 | |

## Overlapping the poll and the sync

A record names the position that its reader was told, and that comes from the poll. So the sync began after it.

| Option | Verdict |
|---|---|
| Record the position that the query ran on, which gives the same bytes if it is confirmed | Not built. The reader is told another, and a query that must run again would have two records. The outside check rightly refuses both |
| Amend the position afterwards | Not built. It needs a field of fixed width, and a query that runs again may by then be refused, or be a strict role's |
| **Guess, and make a wrong record void** | Chosen. After a wrong guess everything goes as before, so there is no new case for privileges, modes or schemas |

It guesses only if the last short read found that the log had not moved. So it helps at the seven-year average of 27 writes a second, and not at the peak.
A batch never waits for a guess: those unsettled when it leaves are made void, which costs little, since the batch's own entry was about to move the position.

| Latest ten, thousands a second, three interleaved runs | One client | 64 clients |
|---|---|---|
| No guess | 1.4, 1.2, 1.1 | 29, 29, 28 |
| A guess | | 39, 33, 38 |
| A guess, and the poll's answer wakes nobody until the sync has ended (`one-wake.patch`, not kept) | 2.0, 1.8, 1.7 | 35, 39, 35 |
| PostgreSQL | 7.8, 7.1, 7.3 | 71, 66, 81 |

**Wrong guess.** I expected the rate of the slower stage alone, 0.6 to 0.7 of PostgreSQL's, and got about 0.5. Waking a thread on these virtual machines costs time on a core as well as a wait,
and overlapping removes none of that. With four client threads the guess gained nothing in those runs: 35, 37, 46 without, and 36, 35, 33 with.

## Blocks

| Option | Verdict |
|---|---|
| Map the files | Not built. A page fault cannot be told to give up, so a cold block would stop every connection of its thread, and a bad sector would be a signal |
| Restart points in the stored block, as LevelDB has | Not built. A new format, more bytes for every version, and no help for old files |
| **Cache checked blocks, and mark every eighth key when one enters** | Chosen. It replaced the cache of compressed blocks, and shares one budget with index and filter pages |

Marking costs about as much as a read, and auditors choose evenly among far more blocks than fit. So a block enters only when it is missed twice in a short while.
The price is that damage to a cached block's file is found by the scrub or a merge, and no longer by the next lookup, which gives the right answer from memory.

**A surprise.** After that, hashing was still the top function of `ORDER BY key DESC LIMIT 10`. Reads fill the read log, its batches of up to 256 KiB are rows, and each second they
become a small run. A scan of any table opened every such run, and landed on the block before its range: a whole batch. So reading made reading slower.
A table now remembers which key spaces it has, and large blocks may be cached too.

## The first read behind deleted keys

**Problem.** A scan that crossed a gap left a note in memory. The first one paid for all of it, 1 s for ten million keys, and did so again after each restart.

| Option | Verdict |
|---|---|
| Merge when deletes pile up, as RocksDB can | Not built. Rows and their deletes must be kept for `AS OF`, so it only brings them into one run, and it would rewrite the oldest and largest |
| Count live rows in each block, and search the sums over all runs | Not built. It needs a new format, and an insert that never replaces a row, which indexes do not promise |
| **Cross gaps in the background, and keep the widest notes in the manifest** | Chosen. A note is a fact about the log, so it can be copied and never goes wrong |

The writer of a run already knows which blocks hold only deleted keys, so the survey starts there and reads nothing to find them. It costs about what the first reader used to pay, spread over the flushes.

Reading the old code for this showed another way to lose a note. One job put back at the head of the queue made four narrow notes that pushed out the wide one, and the next reader
crossed everything again. A note now goes only if a later one covers it, or once the survey has noted the pieces on both sides of such a row.

A note is also used before any run is opened, where it used to be after 24 steps. The head of a queue then opens only the runs that have keys past the gap.

Left alone: a read `AS OF` a position before every note crosses the gap once, and a backward scan uses no note. The simulator's tables are too small to make the survey pause in a gap,
so only the store's tests reach that.

## Lookups for each core, before this work

At `cfc2c4b`, on a busy 32-core machine, three runs gave 13,100, 15,200 and 20,000 for each core. `baseline` gave 27,900, 21,600 and 35,200, and PostgreSQL 7,300, 8,200 and 7,100.
The later runs were on a quiet machine, so the change from 1.9 times PostgreSQL to 2.6 is not all the code's. No run compared the two builds in turn.

## The final runs on 4 and 32 cores

Thousands a second from 64 clients, Daybook and then PostgreSQL. `journal/figures-0.3.0/history.md` has the ratios.

| Statement | 4 cores | 32 cores |
|---|---|---|
| One key | 31.4, 26.6, 30.8; 55.7, 52.6, 58.9 | 46.1, 47.5, 41.9; 105.1, 95.2, 97.9 |
| `ORDER BY key DESC LIMIT 10` | 27.6, 27.0, 27.6; 69.1, 68.2, 86.4 | 41.5, 38.7, 42.8; 104.0, 66.2, 111.3 |
| `min` and `max` of the key | 29.7, 41.9, 31.0; 56.4, 62.5, 49.9 | 41.2, 28.5, 43.9; 98.7, 79.1, 99.9 |
| `ORDER BY indexed LIMIT 10` | 26.7, 24.5, 23.0; 51.2, 46.5, 70.8 | 39.9, 26.8, 41.3; 97.2, 73.1, 100.2 |
| `indexed IS NULL`, ten rows | 39.6, 42.6, 44.6; 71.3, 106.4, 72.1 | 40.9, 29.3, 42.2; 102.9, 85.2, 99.8 |
| `OR` across two indexes, 20 rows | 22.7, 21.3, 22.8; 31.8, 29.6, 29.4 |  |
| Ten rows by an index | 28.3, 21.8, 20.1; 34.2, 39.6, 27.9 | 39.5, 28.4, 41.1; 97.4, 73.7, 97.6 |
| The same, with a join | 21.1, 28.5, 26.3; 25.3, 42.1, 36.1 | 36.8, 31.4, 39.5; 89.0, 61.9, 88.3 |
| The head of a queue | 51.4, 53.8, 37.1; 93.9, 76.8, 62.6 |  |
| One row, by a primary key added later | 36.9, 33.9, 32.2; 76.4, 54.8, 44.8 |  |
| An update by that key | 32.6, 31.8, 35.7; 13.7, 19.3, 14.7 |  |

On 32 cores every shape ran at about the same rate, whatever its own cost, so something serial limits it there. I did not get to profile that machine.
