# H29: a replica that lacked its newest sealed segments held all their entries in memory

**Found by** the `ledger3` tester, a model. It came with the fix of W1.

**How it showed.** With its sealed files deleted, a follower took 1,727 MiB at its start, for 1,430 MiB of entries.

**Cause.** The gap is one hole. Entries stay in memory until the commit point passes them, and since W1 that rises only when the hole closes.

**Fix.** Entries that fill a hole are checked and then dropped, if they lie below the commit point that the frames after it claim. If the hole closes they are committed, and if it is given up they go, so neither outcome needs them. A parcel is unpacked one block at a time.

**Tests.** The test in `crates/log/src/storage/scan.rs`, and the script `lost_segments_fill_memory`.

**Cost.** None known. The entries are fetched twice, once to check the chain and once to seal them.

**Other ways, and what is left.** The finder proposed giving up a long hole and refilling. That drops the entries after it, and two replicas that did so could lose an acknowledged write. Sealing the entries as they come would trust a peer before the hole's last hash has been checked. The lost stretch still becomes one sealed file.
