# W2: a restored cluster ran on the old cluster's log

## Found by

The `recovery` tester, a model (recovery-2).

## How it showed

A restored bundle was unpacked over the old data folder. The new cluster served the writes that the restore was to undo, or its sound replicas stopped.

## Cause

Only `label` and `vote` named the cluster, and the bundle replaced both. Of overlapping files the first by name won, and the others were deleted.

## Fix

- A footer already shows whether its log has this cluster's genesis, since the incarnations that a genesis names are derived from the cluster id. A log without it is not lent, counts as blank in elections, and is refused unless it could be a refill's beginning. Then the leader's first contradiction refuses it.
- A new open segment's salt carries a mark of its cluster. The vote says when all of a folder's have it. From then on any other is left out, and beside a bundle's log it is refused.
- A start deletes only an open segment that has a sound sealed copy. All else is renamed `*.aside`.

## Tests

`crates/log/tests/log/foreign.rs`, which tries a restore at every seventh position, and `recovery/restored_over_old_folder`.

## Cost

The vote has two more flags. A footer lists each genesis. Older records are still read.

## Other ways, and what is left

The design put the cluster id in footers and frames. That would have left every stored segment unprotected.

At first open segments had no mark, and hashes were to be enough. The simulator then stalled on about one seed in 250: a foreign file past the log's end makes a hole whose far side claims commits, and mending rightly waits for those. Giving up would have hidden a real loss on a majority, so the mark was added. A folder from 0.3.0 is without it until its open segments are sealed.

The `segments` tester, a model, broke the first version twice (`recovery/restored_log_passes_for_original`, `recovery/lone_sets_own_log_aside`). The log of a cluster restored from this one has this one's genesis too, so footers now list each genesis, and the latest must be ours. A footer from 0.3.0 has no list, so a start reads the few entries that could be one. And a stray sealed segment past the end made a replica set its own open segments aside. It now refuses to start, and changes nothing.
