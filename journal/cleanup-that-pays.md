# Cleanup that pays, and checks that follow the change

**Problem.** Garbage only shortened a cleanup's wait, and no least gain was required. A review, by a model, moved the horizon of a store of
17.8 million versions by 1,000 entries. Each projection rewrote 800 MB to drop 782 versions, and the next snapshot uploaded and compared all of it.

## Knowing how much garbage there is

| Option | Verdict |
|---|---|
| The manifest's count of updates and deletes, spread evenly over each run's span, as before | Rejected by reasoning. It was good enough to shorten a wait, but not to forbid a cleanup. A bulk delete at the start of a run of years would stay for years. It also counts versions, so 20 deleted scans among 20,000 small rows look like nothing |
| A histogram of superseding positions in each table | It changes the format, and still does not know the size of the row that was replaced, which is in another run |
| A sample of blocks, evenly spaced by their numbers | Built first, and wrong. With 20 rows of 100 kB among 20,000 small ones, it did not see that two thirds of the bytes were garbage. A large row is one block like any other, and one version among the small ones in that block |
| **A sample evenly spaced in bytes** | Chosen. From each of 2,048 blocks it draws one version by count and one by size, and looks up whether each is live at the horizon |

The sample is the same each time for the same files. Fresh draws at each move of the horizon would pass the threshold early, by luck.

The old wait, of up to 20 µs a version, stays beside the threshold. Without it a busy store would be rewritten each time that a tenth had expired, which can be more often than before.

Runs of up to 4 MiB are cleaned up as before. Rewriting them costs about what measuring them would, and so the simulator's stores, and most fault tests, hold as many cleanups as they did.

## Measured

One projection, debug builds, the main job's tables with 60,000 prescriptions and 108,000 transactions: 320,000 versions in 17.5 MB. The horizon crept through those transactions.

| Build | Step of the horizon | A cleanup wrote | It dropped | Versions rewritten for each, estimated | The store before, against after |
|---|---|--:|--:|--:|--:|
| 0.6.0 | A twentieth | 10.2 MB, at every step | 4,300 | 46 | 1.00 |
| A tenth of the versions, or 13% of the bytes | A twentieth | 9.8 MB, at the sixth | 25,824 | 7.1 | 1.11 |
| The same with 15% | A sixtieth | 9.7 MB, at the sixteenth | 22,982 | 7.9 | 1.10 |

No metric counts the versions that a merge writes, so the estimate takes the store's average size of a version. The store's own test counts them, and requires 6 to 12.

I first divided all of the store's versions by those dropped, got 11.4, blamed the share of bytes, and raised it to 15%. That gave 12.9. But the horizon had reached only three fifths of the store,
and the rest was not rewritten. The share of bytes is 13% again, which is a store of 1.15 times a cleaned one.

Five rewritten for each one dropped would need a cleanup of single tables, where the garbage is. That is not built.

## Comparing a snapshot

The checker skipped only a common prefix of runs, so a cleanup of the oldest made it compare all. It now matches runs one by one, and compares the spans of the others.

Below the horizon, either store may have dropped versions, so any change there has the rows at the horizon compared whole. I considered comparing only each key's last version in the changed span.
That is wrong once the checker has dropped a delete together with its insert, since a publisher that lost the delete would then pass. So a store whose horizon lies past most of its runs still reads those at each merge below the horizon.

Matching one by one opened two holes that a prefix did not have. A manifest could leave a run out between two that had passed, or keep the inputs of an unfinished merge without its output. The spans must now cover every position, and such inputs always count as new.

The bytes read from an archive were counted at `scripts/slow-bucket.py`, with two projections and release builds. They include the publisher's own reading back of each piece.

| Snapshot | Written, in MB | Read | Ratio |
|---|--:|--:|--:|
| The first, in five runs | 49 to 163 | 146 to 768 | 3.0, 3.0, 3.0, 4.2 and 5.0 |
| After a cleanup of the whole store | 41 | 122 | 3.0 |
| After a cleanup of 8 MB in a store of 150 | 8.2 | 171 | 21 |

The last is the bucket's fault. It listed nothing under a prefix that ends inside a name, so the checker read every old piece as well. Without those 146 MB the ratio would be 3.0.
The bucket is mended, but three more tries gave no figure. In two, a lull had merged the old run with the rest, so that no cleanup paid. The third ran out of time on a crowded machine.

## Listing pieces

The checker listed all pieces in one step, and only a finished step renews a turn of 30 s. The sweeper did too, and while it listed, the last publisher could not take its turn, so another would have copied the whole store.
Both now take one page in a step. A publisher that gives up lists only its own attempt's pieces.

At 150 ms a page, a snapshot was confirmed in 53 s among 250,000 pieces, and in 192 s among a million. With 250,000, 0.6.0 gave up.

The review's script passed in 10 s, which was too good. Its bucket ignores `start-after`, so the second page repeated the first, and the listing ended. `archives/long_listing_stops_snapshots` honours it, and requires that the last page was served.
A listing that ends early is safe: the checker reads each piece that it did not see listed.

The listings of the log's parts are unchanged. A part is up to 32 MiB, and the uploader's turn is renewed by another thread.
