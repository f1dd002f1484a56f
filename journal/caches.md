# Projections that cache

A new projection answered nothing until it had copied the whole store, and every one needed a disk for all of it. [docs/caches.md](../docs/caches.md) has the rules.
Nothing here has been timed on a quiet machine. Sizes below are calculated unless they are said to be counted.

## Choices

| Question | Options | Choice |
|---|---|---|
| A snapshot ends inside one of the cache's runs | Announce its position beforehand; replay from it; rewrite that run | Rewrite. An announcement would tie every flush to the log, and a cache that was down would miss it. A replay is 15 million entries for ten minutes at 25,000 a second, and needs a second feed. |
| The unit that is cached | Files of 64 MiB; pieces of 4 MiB; pages | Pages of 16 KiB. Auditors choose evenly, so with a fifth cached four lookups in five miss. At 8,000 misses a second, pieces would be 32 GB a second. |
| What a miss reads from the archive | The piece, checked by its SHA-256; one section | One section of 128 KiB, since the store checks every byte anyway. The piece is the second try. |
| How wrong bytes are found | A hash for each page in the manifest; the store's own checksums | The store's. Hashes would be 250 MB for 500 GB. The one place that checks also fetches again, so a lying peer costs no error. |
| How a published file is told from an own one | A flag on the shared record of the file; separate records | Separate. Two stores can write the same bytes, and so the same name. `Layout::files` gives only own files, so the scrub, the sweep and the search for missing files needed no new case. |
| Where the index of pages is | A map with a list; sets of eight slots | Sets: 16 bytes a page, and no lock during I/O. It is not saved, so nothing is synced and no crash can spoil it. |
| When it leases | Always; only once the snapshot is retired | Once retired. Nine caches would write 78,000 entries a day to an idle cluster. The grace is as long as a lease, so a lease may now be taken on a retired snapshot. |
| How an empty one learns of snapshots, whose register is in the store | List the archive; believe a peer; ask a peer where to look in the log | The last. A listing cannot show that a snapshot was confirmed. |
| Where `N` is kept | The node's settings; the log; the roster | The roster. Every peer must know who is full, and an empty node must know before it has read anything. The signed form has no room for a field, so it rides on the address. |
| Whether it compares its own runs | | No. The comparison's pass would pull the whole store through the cache. Its slices of new entries alone would do, and are not wired up. |

## What reading and the tests found

- **The base was first a last field of the manifest.** The manifest's fuzzer made trailing bytes that passed for one, and a full store then stopped where it should rebuild. It now has its own mark at the start.
- **A flush took the newest run's dictionary,** which may be published, and would be deleted under the own run. Found by reading, and planted.
- **Two places assumed that a store's read neither fails for a moment nor waits for the network.** One dropped the catalog's names, so a `regclass` would have shown as a number. One read under the catalog's lock, and the thread that has the links could then block on it.
  Both were found by searching for discarded errors, and neither has a test of its own.
- **Peers answer fewer misses than I guessed.** In one short run with a moving horizon, they answered 14,559 and the archive 5,932 (counted). The publisher soon merges its young runs away.

## Wrong guesses in the tests

- The seeded test took any other error of a read for a failure. But keeping a page is a write, so the simulated process can die inside a read. That one error is now allowed, only once the disk has crashed.
- The test of decayed pages scanned a table of several times the cache, and counted no wrong read, though its answers were right. I take it that the scan evicted those pages first. It now reads rows that it has seen to be kept.
- The planted bug that calls a wrong fetch damage was expected to show in `Store::damage`. The read's own error shows it first.

A reader who did not write these three found each as strict as before. The first still checks every answer and the disk, the second gained a check, and the third changes only which words are expected.

- The simulator made the first guess too, in 4 of its first 324 seeds with caches. It now allows that error only in a cache, and such a process sends nothing more.
- The script for advances assumed a long replay. In one of four runs that took 2.4 s in all, and the cache rightly finished it. Its backlog is now four times as large, and its checks are the same.

## Testing it as a user

Kills, pauses, emptied disks, scribbled pages and a moving horizon under load gave no wrong answer. Nor did 25,000 statements of 26 kinds against an archive that failed every few milliseconds. Four faults cost time:

| Fault | Cause | Rule now |
|---|---|---|
| A cache never left an archive that hung | The thread that moves it repeated the hung read itself | Every visit to an archive is on that archive's own threads, with a limit |
| A spoiled piece gave `YD003` for days, and `archive snapshot` did not help | A new snapshot lists old pieces unread | The cache has the snapshot read again, once for each. Only a full projection condemns it, since the cache's own mount may be at fault |
| Kept rows got `YD003` while the archive hung | Moving the horizon fetched, on the task that serves the read log | A cache does none of the cluster's chores |
| A lookup waited 10 s with a limit of 1 s | It fetched twice, for a fixed 5 s each | A fetch goes by its thread's statement, and a vain one uses up the limit |

## Starting within ten seconds

A new cache replayed all that followed its snapshot, which is 15 million entries after ten minutes at 25,000 a second.

| Option | Why not |
|---|---|
| More frequent snapshots | One merge of 8 GB takes over four minutes to publish at 4 MiB for two requests of 60 ms, and the largest merges grow with the store |
| Copy the later runs from the publisher | 1.6 GB for those ten minutes, and more once they are merged with older ones |
| **Rest on a full peer's present files** | Chosen. The time depends on neither. The cost is that this one peer's death fails misses for a few seconds, so it is done only in place of a long replay, and only until the next snapshot |

## Keeping misses off the archive

On a crowded machine the main job on nine caches was exact, but thousands of requests got `YD003` while they queued for the bucket. Three things sent them there.

| Cause | Change | By itself (counted) |
|---|---|---|
| A cleanup replaces the publisher's files | It keeps its last two snapshots, if its disk has room | A scan read the archive 450 times before |
| Each client fetched the same filter for itself | Equal misses share a fetch | 50 equal lookups read it 32 times before |
| A busy publisher passed for silent, and a miss never came back to it | Only one that answers nobody is silent, and it is asked again after a second | Not counted |

## Planted bugs

`cargo test -p daybook-store --features planted-bugs --test store planted`. Seed 0 caught each of these.

| Bug | How it shows |
|---|---|
| A wrong fetch is damage | A read says so |
| Fetched bytes are not checked | A wrong history |
| Wrong bytes stay cached | A refusal in an outage (directed) |
| Unpublished versions go with the published | A lost stamp |
| An older snapshot is adopted | Its own runs need a fetch |
| An own run uses a published dictionary | A missing file after a restart |
| Runs merge while they are being replaced | A merge loses count |
| A snapshot is let go under its reader | A fetch from a deleted snapshot |

A cache that takes no lease is planted in `crates/archive`'s seeded tests.

The simulator plants six of those, that one, and three about deleting snapshots. From its first seed with caches each was caught, the slowest after 40.
It first missed a lender that lets go of an advance, since only faults bring one about, and they excuse a failed fetch. It now checks the lender's files at each renewal.

## Figures

At `e033a9a1`, an ordinary release build on 32 cores of an AMD EPYC, with under 1% steal, five log replicas and ext4. The sync time was not taken. One run each. Waits are median/p99/longest, in ms.

```sh
scripts/benchmark --delay 60 --preload 10000000 --rates 25000 --seconds 60 caches
scripts/benchmark --delay 60 --projections 3 --rates '25000 150000' --behind 15000000 --seconds 30 cache-start
```

**Three full projections and nine caches: no request failed, and none of 619,100 answers was wrong. The job's own requests meet the floor.** The limits were missed: writes 5.3/412/976, lookups 3.61/1,497/1,919, lag 241.
Each cache kept 208 MB, and the last owned 182 MB more, of a store of 1,237. They fetched 905,472 times from peers and 78 times from the archive, and no fetch failed.

The cause is probably the cold start. The four longest seconds for writes were the first four (2,022, 1,099, 976 and 300 ms; two are warm-up). In seven later seconds, evenly spaced, the lookups' p99 was 8 to 17 ms.
One doubt remains. The load reported `hosts down`, so its probe of lag got an error from some projection, or timed out or lost its connection. The tool dropped that error, and now prints it.
In two later runs on an overloaded machine, with a load average of 60 to 200, nine such errors of ten were `57P01` from a projection that sent its clients away, and one was a login that timed out. Requests failed there too, and no answer was wrong.
So cold caches probably shed in this run as well. It has not been repeated on a quiet machine.

**A new cache's first answer meets the target of 3 s.** It took 762 ms when idle, from a store of 103 MB. Beside 25,000 writes a second it took 961 ms, on an advance, from 1,407 MB with 15,935,176 entries after the snapshot.
The main job met its limits meanwhile. No larger store was tried here.

## Open

- The first snapshot after a cleanup has new files only, so it starts every cache cold.
- No cache in the simulator has SQL sessions, and a fetch there takes no time.
- The console's queries, and logins, wait the default five seconds for a fetch.
