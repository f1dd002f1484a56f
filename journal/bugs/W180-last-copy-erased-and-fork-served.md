# W180: the last copy of lost writes is erased, a lone replica starts short, and a fork is served

**Found by** the `suspects` tester, a model. The missing manifest was its lead.

## A damaged store of another history

**How it showed.** After the log was rolled back, one flipped bit made a projection erase the only copy of the lost writes.

**Cause.** A damaged manifest was erased at once, and a missing one passed for a new store, whose tables are litter. With a damaged table the store waited for the log, but compared only lengths.

**Fix.** A store is emptied only once the log has shown the hash of its tip. Copying a peer and adopting a snapshot also replace a store, and had the same race with the feed, so they wait too.
A full store has no feed, so the projection also asks the replicas for that hash. With no manifest the tip is unknown: the files become `*.aside`, and `status` says so.

**Cost.** After a lost manifest the old files take room until the operator deletes them. A store from below the log's floor now waits for an archive before it copies a peer. An empty one does not.

**Tests.** `recovery/damaged_other_history_erased`, the scenario `damaged-other-history`, and `the_tables_of_a_store_that_lost_its_manifest_outlast_its_refill`.

## A lone replica's emptied segment

**How it showed.** It started on an open segment of no bytes, lost 500 acknowledged rows, and gave their positions to other writes.

**Cause and fix.** A segment is sealed only once a later one has a frame, but the start asked only for a later file. It now asks for the frame. There is no cost.

**Test.** `recovery/lone_starts_on_emptied_segment`.

## A fork's part in an archive

**How it showed.** One part of a drill's backup was copied into an archive, and `daybook.log` gave the drill's entries.

**Cause.** Only the part at the floor was joined to the chain. Earlier ones were believed for their keys, which a drill has too.

**Fix.** Every part is proved to lead to the floor before an entry of it is given.

| Option | Verdict |
|---|---|
| Ask the replica's tree | The tree reads its own old tiles from these parts, and `verify` has none |
| Follow the headers back from the floor | One read for every part on the way |
| Go down by the tree's edge in each header | Chosen. About two small reads for each level of the tree. Proved tips are remembered, and any archive may give any step. |

It relies on a part's edge and its entries being of one history, as every writer makes them. Whoever holds the archive's key could make a part in which they are not. A proof, a replay or a restore refuses that.

**Cost.** Those reads, when a part is first used. If every archive has lost some part, the entries whose proof passes through it get `YD003` too.

**Tests.** `recovery/trimmed_log_serves_fork`, and `overlaps::forks` in `crates/archive`.
