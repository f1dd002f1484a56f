# Short reads, and the first read behind deleted keys

Unless said, figures are from one AMD EPYC virtual machine of 8 cores that held one log replica, one projection and pgbench.

## Where the time went

**Problem.** From 64 clients, five shapes ran at 0.30 to 0.44 of PostgreSQL's rate. The earlier diagnosis was processor time in the executor.

**Wrong guess.** I expected planning on each execution, or a hop to another thread. There was neither: all these shapes keep a plan and run on the connection's thread.
In a pipeline, which leaves only the query's own cost, a third to a half of a read through an index was fetching blocks: a `preadv2`, the handle's lookup, the checksum, and a
search from the block's first record.

Without a pipeline the machine was a third idle. Even one key gave only 45,000 to 60,000 a second against PostgreSQL's 100,000, and a lone client waited 0.61 ms with a
sync of 0.12. So the rate is 64 divided by a chain of waits: the poll for a commit point, then the record's sync, with a thread to wake at each step.
Waking and switching threads was about a fifth of all busy time. From 2 to 6 client threads made no difference that showed above the noise.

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
