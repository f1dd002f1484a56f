# H40: a replica exited at every start if it could not set its newest sealed file aside

**Found by** the `operator4` tester, a model.

**How it showed.** With a corrupt inode for that file, each start ended with "cannot rename", though both peers had the entries.

**Cause.** Every user of a folder took for granted that a name can be replaced or removed. [The first fix](R3-unopenable-file-ends-replica.md) excused one such call, of many. [R52](R52-repair-loops-for-ever.md) and [H41](H41-stuck-file-stops-cleanup.md) are the same mistake.

**Fix.** The real disk gives such a name a new place (`crates/disk/src/detour.rs`), for every file of every node: a mark says that `NAME` no longer counts, and `NAME.again` stands for it. A file that cannot be set aside is marked in the same way, and so stays as evidence. A rename *from* such a file still fails, since its contents cannot arrive. `status` names each such file. A label with a corrupt inode now counts as damaged too.

**Tests.** Three in `detour.rs`, one of them with a power cut at each step; `a_stuck_file_is_named` in `crates/node`; and `recovery/newest_file_ends_replica`.

**Cost.** Two new kinds of name in a folder that has met the fault. Opening a folder lists it once more.

**The vote and open segments,** in 0.5.0. These still stopped the start, since a missing open segment passes for the end of the log. Setting one aside at once was rejected: a passing fault of most disks
would then lose acknowledged entries. The replica now waits until it hears a leader and a confirmed majority without it (`crates/log/src/quarantine.rs`). The tests are in `crates/log/tests/log/unopenable.rs`, and `recovery/unopenable_vote_ends_replica`.

**What is left.** After a reboot of a majority, every replica is needed, so such a file keeps the cluster down until the file system is repaired or that replica is started empty. The fault was made by a preloaded library, and not on a really corrupt file system. The simulator's disk can only fail to open a file.
