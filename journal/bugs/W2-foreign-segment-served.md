# W2: another cluster's sealed segment was served as history

## Found by

The `recovery` tester, a model (recovery-3).

## How it showed

`daybook.log` and `daybook.changes()` on a sound projection gave another cluster's row. Backups failed, and nodes that started empty stopped.

## Cause

A sealed file's salt depends only on its position, and nothing compared one file with the next. SQL checked a stretch only against itself.

## Fix

Every read of a sealed segment already reads its footer, which lists each incarnation named so far. That list must now be this log's own. Another cluster's never is, even a relative's by `restore`. So the file reads as damaged, is never sent, and is repaired. The scrub also joins neighbours by hash, which finds a file of the same cluster with other entries. SQL joins each stretch to the one before, and to the projection's own hash when it comes that far.

## Tests

`crates/log/tests/log/foreign.rs`, the enumeration's foreign files, and `recovery/foreign_segment_served`. The joins in SQL have no test of their own, since no replica can now be made to send such entries.

## Cost

A digest of the incarnations for each read of a sealed segment. No further read of the disk.

## Other ways, and what is left

A query that ends below the projection's position still rests on the replica's checks. The projection has no earlier hash, and a second replica's word would fail reads while only one is in reach. For the same reason, that the replica now refuses, backups and projections still take a mismatch for a fork.

Pairs of faults then showed that an offline reader called foreign segments committed if the vote was destroyed too. It now knows nothing to be committed without the cluster's genesis.

Two runs of one cluster that named the same incarnations are told apart only when the scrub gets there.
