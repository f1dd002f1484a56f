# H14: one full disk kept a rebooted replica from counting

## Found by

The `core` tester, a model (core-3).

## How it showed

With one of three disks full, a reboot of another machine stopped all writes and reads, though every replica ran.

## Cause

The entry that names a new incarnation needs a quorum, or else every replica must hold it or answer while unconfirmed. A confirmed replica that cannot write does neither.

## Fix

When a majority has held the entry for 1.1 s, and all the others answer, the leader tells the confirmed ones that lack it. It may be one of them. Each draws a new incarnation if its disk is full, or has taken 2 s over a write. The quorum rule is unchanged: this is a reboot with a whole disk, which the model already checks.

## Tests

`a_full_or_hung_disk_keeps_no_rebooted_replica_from_counting` in `crates/log/tests/log/sick_disks.rs`, and `availability/full_disk_blocks_rejoin`.

`confirmed_replicas_that_only_answer_do_not_commit_incarnations` required that such an entry never commits, which was this bug. It now requires that it does not commit while they are confirmed, and that the replaced process cannot then elect them.

## Cost

The full replica is `recovering` until it has room. Writes wait about a second and a half.

## Other ways, and what is left

A hung disk cannot save a vote. If the rebooted machine was the leader of three, the election needs that vote, and waits for the disk.

At first a disk that was only slow gave up its confirmation too. In one random seed of 3,000, two other replicas died just then, and the three that were left were no quorum. The same can still befall a full or hung disk, which was no help to a quorum either, until it is mended.
