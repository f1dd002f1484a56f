# W11: a majority that was installed again from its bundles elected a leader

## Found by

The `core` and `operator` testers, both models (core-1, operator-3).

## How it showed

Three of five log machines were lost and set up again by the manual. A leader was elected, and an acknowledged write was gone.

## Cause

Only an empty log counted as blank, and a bundle's has the genesis.

## Fix

A cluster's first election needs every replica's vote. The vote file now remembers having voted for a log that ended with the genesis. A disk with nothing after the genesis and no such memory is blank, if any voter holds a later entry. `status` gives that as the reason for having no leader.

## Tests

`crates/log/tests/log/founding.rs`, after both `init` and `restore`. The model starts before the first election too, and finds three mistaken rules. The scripts are `recovery/reinstalled_majority_forgets` and `recovery/bundles_elect_short_log`.

## Cost

A vote's reply has the disk's state in place of one flag.

## Other ways, and what is left

The design judged a disk by what other voters had committed. But a replica may have voted and never synced an entry. With three replicas, one lost disk would then stop the cluster for good (`a_replica_that_only_ever_voted_is_not_taken_for_a_lost_one`). Remembering any vote is wrong too: a survivor that was already a candidate would turn bundles into founders.

If no survivor has seen a leader, nothing can tell bundles from a new cluster. The manual says to delete the bundle's data folder.
