# W11: a lone replica that had lost the end of its log used the positions again

## Found by

The `log` tester, a model (log-3).

## How it showed

After a zeroed page or a cut file, it served 29 of 50 acknowledged rows, and `AS OF POSITION` later gave other rows. The same tester saw that a damaged footer kept it from starting, and that `status` said "No write is lost" of its only copy.

## Cause

The marker proved the loss, but that only made the replica unconfirmed. Alone it is every replica, and elected itself.

## Fix

A lone replica that is behind its marker does not start. Nor does one whose folder has a segment beyond what can be read, or no open segment. A damaged footer is made again from the segment's entries. `status` says that a lone replica's damage needs a backup.

## Tests

The `a_lone_replica_*` tests of `crates/log/tests/log/storage.rs`, `file_faults::no_fault_of_one_file_makes_a_lone_replica_forget`, and `recovery/lone_replica_forgets`. The cluster test of a projection ahead of a rolled-back log relied on the bug, and now loses the marker first.

## Cost

A lone replica that is put back from an earlier copy starts only after a reboot.

## Other ways, and what is left

After a reboot there is no marker, and a cut end looks like a torn write. Only a projection that had the entries can then tell.

The `segments` tester, a model, found that running a copy of the cluster then locked the original out, since both had one marker (`recovery/copy_locks_out_original`). A lone replica's marker is now named for the folder of its configuration too.
