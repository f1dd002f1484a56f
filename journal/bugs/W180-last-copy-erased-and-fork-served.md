# W180: the last copy of lost writes is erased, a lone replica starts short, and a fork is served

**Found by** the `suspects` tester, a model. The missing manifest was its lead.

## A damaged store of another history

**How it showed.** After the log was rolled back, one flipped bit made a projection erase the only copy of the lost writes.

**Cause.** A damaged manifest was erased at once, and a missing one passed for a new store, whose tables are litter. With a damaged table the store waited for the log, but compared only lengths.

**Fix.** A store is emptied only once the log has shown the hash of its tip. Copying a peer and adopting a snapshot also replace a store, and had the same race with the feed, so they wait too.
A full store has no feed, so the projection also asks the replicas for that hash. With no manifest the tip is unknown: the files become `*.aside`, and `status` says so.

**What my first version got wrong.** The `storefix` tester, a model, found the first two, and fresh seeds the third.

- It compared only at the start, so a running projection still erased itself after the log was lost. Damage now needs a new commit point and a new comparison.
- A damaged store from below the floor waited for an archive beside a sound peer. After 20 refusals of its question it is now set aside too.
- It took a garbled answer for another history, and stopped. That failed five of 6,000 seeds.

**Cost.** Files that are set aside take room until the operator deletes them. A store from below the floor waits some seconds before it does that.

**Tests.** `recovery/damaged_other_history_erased`, `recovery/running_store_erased_without_log`, `recovery/mending_waits_for_archive`, the scenario `damaged-other-history`, and `the_tables_of_a_store_that_lost_its_manifest_outlast_its_refill`.

## A lone replica's emptied segment

**How it showed.** It started on an open segment of no bytes, lost 500 acknowledged rows, and gave their positions to other writes.

**Cause and fix.** A segment is sealed only once a later one has a frame, but the start asked only for a later file. It now asks for the frame. There is no cost.

**Test.** `recovery/lone_starts_on_emptied_segment`. A segment that is cut after its first frame still passes for a torn write, since a file that had no spare grows by its writes: `recovery/lone_starts_on_cut_segment` is open.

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

**Cost.** Those reads, when a part is first used. If every archive has lost some part, the entries whose proof passes through it get `YD003` too: `recovery/lost_part_hides_earlier_parts` is open.
In that script's case no proof exists. Both the chain and the tree's hash over the first 256 entries need leaves that only the lost part had, so the earlier parts cannot be told from a fork's.
In a longer log, the replica's own tiles could narrow the refusal to 256 entries. That is not built.

**Tests.** `recovery/trimmed_log_serves_fork`, and `overlaps::forks` in `crates/archive`.
