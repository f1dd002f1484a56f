# H15: a replay filled the disk, and the projection never came back

**Found by** the `operator4` tester, a model. [The last fix](H15-dropped-copy-never-returns.md) had left it.

**How it showed.** A new projection stayed `recovering` with 390 MB of its own files on a disk of 400, where its peer's store took 38. It needed a restart while the disk was short, or a peer that was away at first.

**Cause.** A replay keeps expired history until it passes the entry that moved the horizon. Nothing ever gave that space back, so neither the replay nor a copy could end.

**Fix.** A projection that takes no clients, and whose replay a full disk has stopped for two seconds, empties its store if a peer's later one fits in its place. It goes the way of a damaged store, so its lower durable position is accounted for. The replay is held until the copy ends. The rule does not ask how the store began, so it holds after a restart, and for unmerged runs too. Room is measured while the disk is full, so freeing space never makes a large store go. Emptying now works with no byte free, by removing the old manifest first.

**Tests.** `a_replay_that_has_filled_the_disk_gives_way_to_a_copy` in `crates/projection/tests/recovery.rs`, which fails without the fix, `a_store_on_a_full_disk_is_kept_unless_a_copy_would_fit_in_its_place` beside it, and `recovery/kept_copy_never_fits`.

**Cost.** A store that is an eighth larger than a peer's may be copied afresh, where freeing space would have let it replay. If the donor then dies, the replay starts from the origin.

**What is left.** With no serving peer, or a disk under 9/8 of the peer's store, it still waits for space. The second is a limit, since a store needs room to merge. Since 0.5.0, `status` then gives the room needed and the room there is, and `recovery/disk_barely_fits_copy` checks that adding the difference is enough.

**The simulator** did not reach this path in 11,000 fresh seeds. One of the first 2,000 broke a promise, and its number and message were lost with the cut output, so its cause is unknown. The other 9,000 passed.
