# H14: a leader unconfirmed a slow replica just after the third had died

**Found by** the simulator, with seed 222, for the fixer of H6, a model.

**How it showed.** Nothing committed after healing, though two replicas of three were up and had been confirmed.

**Cause.** A replica whose disk holds up an incarnation entry is told to draw a new incarnation, if all replicas have been heard lately. One had died 85 ms before, which still counted as lately. The slow one then counted for nothing, and no quorum was left until the dead one came back.

**Fix.** Before the order, every replica must answer a round that was sent after the wait had run out. A death within that last round trip still costs the same, as does any death while the slow replica is unconfirmed. A first guess, that a late message had retired the replica, was wrong.

**Test.** `a_slow_disk_stays_confirmed_if_the_replica_that_would_replace_it_has_just_died` in `crates/log/tests/log/sick_disks.rs`.

**Cost.** One more round trip before the order.
