# Backup: a chain of parts that are created once

## The problem

A backup must be good after a kill at any moment, and with two runs at once (a slow run and the next
timer), in a folder and in S3. At seven years it holds terabytes, so a run cannot read it all.

## Options

Only the third was built; the others were set aside by argument, not by measurement.

1. **Copy the replicas' sealed segments.** No recompression. But the newest writes are in an open
   segment, and the backup would be tied to one replica's files and the log's format.
2. **A manifest that lists parts, replaced by compare-and-swap.** It grows with the backup, losers
   leave orphans to collect, and `object_store`'s folder backend has no compare-and-swap.
3. **Name each part for its first position, and create it only if the name is free.** The name is the
   lock. Two runs that want the same name have both checked the chain, so the loser reads the
   winner's part, checks it, and goes on from its end. Reading back after a write and losing a race
   became one code path.

What a manifest would have given came back in three small pieces:

- `head` says how far a finished run got. Otherwise deleting the last parts leaves a good, shorter
  backup. Racing runs can leave it a little behind, which only weakens that check.
- Each part carries the total size of those before it. One listing then shows a lost or cut part.
- Each part carries a signed checkpoint and the tree's edge, so a run checks its new entries against
  the cluster's signature without the old ones, and a restore refuses a backup that is consistent
  but was not made from this cluster's log. The price is the edge: a part with one entry took 7,928
  bytes at position 640,532.

The commit point in `/health` may be a moment old, so "every write acknowledged before the run" would
not hold by it. The run searches upward from there with queries for a single hash.

`object_store`'s S3 builder asks the instance-metadata address when it has no key, and its folder
backend does not sync unless told to. Both were found by reading its source.

## Figures

Debug build (`opt-level = 1`), on 32 cores shared with other work at a load of 80 to 110, in a
folder, one run each. The log came from `daybook bench --rate 10000 --seconds 60`: 640,531 entries
and 2,185 MB, with its bulk load.

| | Wall | CPU | Result |
|---|---|---|---|
| Backup of 3 entries | 0.11 s | 0.04 s | 888 bytes |
| Restore of those to 5 replicas | 0.82 s | 0.13 s | |
| First backup of the large log | 38.1 s | 26.0 s | 788 MB in 65 parts |
| Again, with nothing new | 0.07 s | 0.05 s | |
| Again, with one entry | 0.10 s | 0.05 s | |
| `verify` | 12.9 s | 9.3 s | |
| Restore to 5 replicas | 54.2 s | 62.6 s | 929 MiB each |
| `up` until one projection serves | 30 s | | |

A backup is one thread, at 84 MB of entries for each CPU second. A projection's replay and a restore
both grow with the whole log, since no projection's files are backed up. That is the weak point at
seven years.

## Fuzzing

`crates/fuzz` mangles sound bytes by seed, favouring the ends of a file and the integers where sums
wrap. Random damage almost never passes a checksum, so manifests and backup files are also tried
under a new one, and messages are mangled below TLS and handed to running nodes. Its three finds are
in `bugs.md`.

My wrong guess: writes failed to resume in 10 of 400 seeds, and I blamed the test, because a mangled
`AskTurn` can hold rows for 10 s by design. Allowing for that changed nothing, so the allowance was
taken out again. Printing the nodes' states showed the worst of the three bugs at once.

## A quicker restore

0.2.0 compressed the whole log once for each replica, and every projection then replayed it. Two designs were built.

| Design | What is serial | 1 log replica and 1 projection, s | 5 and 12, s |
|---|---|---|---|
| 0.2.0 | Everything, for each node | 19.8 | 28.1 |
| One pass, with a log's maker and a store's maker beside it (`7cfb516`) | Applying, flushing and compressing, each on its own thread | 4.7, 3.3 | 8.1, 8.3 |
| **Each group of parts becomes a run on the thread that read it** (`c5b6ad8`) | Checking that parts join, and appending | 2.6 | 5.7 |

These are times until a query is answered, for a backup of 161 MB, on 32 shared cores at a load of 57 to 118, so they only rank the designs.
`journal/figures-0.3.0/history.md` has the chosen one on a quiet machine.

A run depends only on the entries of its span: the horizon and the last change of schema are maxima, and can be combined afterwards. So the store's
own flush makes runs in any order, and no second writer was needed. It costs memory, 1.7 GB against 0.9 with twelve readers, and the same processor time.
The store is 5 to 50% larger at first, since nothing has been merged. Merging is still one thread, and starts at 64 runs. No restore has been large
enough to reach that, so it may be the limit at seven years.
