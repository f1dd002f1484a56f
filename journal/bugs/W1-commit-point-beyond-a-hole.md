# W1: a commit point beyond a missing file covered a discarded write

## Found by

The `log` tester, a model (log-1).

## How it showed

One of five replicas lost an open segment. A projection then showed a write that had never committed, and a sound replica stopped at every start.

## Cause

Only the next file's name said where a replaced tail ended. With that file gone, the dead tail was read as log, and a frame beyond the hole raised the commit point over it. The replica lent those entries while mending, and a peer that was catching up committed whatever chained on.

## Fix

Two, and either stops the spread.

- `storage/scan.rs` keeps the commit stamps beyond a hole with that hole. They count once it is filled with entries that join both sides. A mending replica lends nothing across a hole.
- A replica that fetches takes a parcel only once the leader has named the hash at its end (`storage/catch_up/vouching.rs`).

## Tests

`crates/log/tests/log/file_faults/`, which is the `recovery` tester's enumeration, now with 1, 3 and 5 replicas and another cluster's files. Without the fixes of W1, W2 and W11, 499 of its 9,120 cases failed. `foreign::a_lender_with_other_entries_spoils_no_refill_and_no_repair` fails with only the second part taken out. The simulator has a fault `whole-file`. The script is `recovery/discarded_entry_comes_back`.

## Cost

Two small messages and one read of a block by the leader for each fetched megabyte, except a stream's last. They overlap the checking. A mending replica keeps the entries beyond its hole in memory until it is filled.

## Other ways, and what is left

The design asked that fetched entries chain to the leader's commit tip. That tip may be gigabytes ahead, and a refill seals as it goes, so the leader is asked for tips on the way.

Where the leader's own copy is unreadable, the lender's word is taken. Waiting would deadlock: the leader's repair may need the commit that needs this follower (`a_leader_borrows_what_it_cannot_read_for_a_follower`).
