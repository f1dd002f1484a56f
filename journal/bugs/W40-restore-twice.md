# W40: a stalled `restore` woke up, and wiped the writes of a second one's cluster

**Found by** the `operator` tester, a model.

**Cause.** The file `unfinished` was taken to mean that its writer was dead. The second run cleared the folder, and the first went on writing by path.

**Fix.** `init`, `restore` and `up` hold the folder's lock from their start to their end, bundles included. `found` takes the lock as its argument, so
nothing can make a cluster without it.

**Cost.** A stalled restore must be ended before it is run again.

**Tests.** `a_folder_has_one_founder_and_an_unfinished_restore_stays_one` in `crates/cli/tests/cluster/backups.rs`, and the script `restore_twice_loses_writes`.
