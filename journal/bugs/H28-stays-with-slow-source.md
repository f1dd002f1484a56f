# H28: after a slow spell, a projection stayed with the one source that was still slow

**Found by** the `votes2` tester, a model. [An earlier fix](H28-feed-in-the-way.md) caused it.

**How it showed.** Every link to a projection fell to 3 Mbit/s for 4 s, under rows of 1.3 MB. All but its source's then healed. It refused clients for the 15 s that were watched.

**Cause.** Any arriving bytes renewed the stay, so no other source was tried again. The fetch had the same mistake, for log replicas too: it left a source only when its bytes stopped.

**Fix.** Only keeping up with the log renews a stay. Otherwise it lasts 3 s, which doubles up to 24 s. A fetch whose goal moves faster than its entries come tries the next follower. And a slow source is left for a follower rather than the leader.

**What failed.** With the first two changes alone, one run in four still failed. A trial had gone to the leader, and left megabytes of feed in front of its commit points. With the third, one run in ten failed, and fifteen traced ones did not. The guess is that moves on a busy machine had lengthened the stay beforehand, so now only a stay that was needed doubles the next. It still failed in two runs on a very busy machine. A trace showed a quick source left for a moment's silence, which began a long stay with the next. So a stay now begins only on leaving a source whose bytes were arriving. A scenario could not show the bug: the simulator does not speed up what is already queued when a link heals.

**Cost.** While a projection's own link carries less than is written, each trial can send up to 2 MiB twice from each of two sources. A fetch loses up to 256 KiB, and what was in flight.

**What remains.** After the last change, twelve tries of twelve served within the script's 8 s, but seven shed their clients for some seconds first. A fetch that loses ground does not try the leader, so it stays with a slow follower if no other lives.

**Test.** Three tests in `crates/projection/src/source.rs`, `crates/fetch/tests/sources.rs`, and `availability/stays_with_slow_source`. `it_stops_changing_source_when_every_one_is_as_slow` demanded the bug: two moves in all, though nothing ever arrived whole. It now demands that of a source that keeps up, and another test gives each stay of one that does not.
