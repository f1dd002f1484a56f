# R6: After a power cut, four whole log replicas serve nothing until the fifth runs

**Found by** the `promises` tester, a model.

**How it showed.** Every log machine lost power, and four came back with their disks. No leader was elected, so nothing could be read or written. Nothing was lost.

**Cause.** By design. A reboot loses the marker, by which a replica knows that its disk is not an old copy. Unconfirmed replicas are a quorum only all together.

**Fix.** None is possible while two of five disks may be old. It stays an expected failure, and a known issue.

**Proof.** Take two histories of replicas A to E.

1. At time t all five lose power. B to E start again. They hold every saved write.
2. At time t only D and E lose power. A, B and C save a write, and then lose power too. B and C come back with copies of their disks from time t, and D and E as they were. Only A has the write.

In both, B to E have the same disks and no markers, and hear nothing from A. So any rule does the same in both. If it serves in the first, it serves in the second, and loses a saved write
though only a minority of disks was old. Reads of the past cannot be served either: a login needs today's roles, and the write may have been a `REVOKE`.

**Tried.** The model checker has the weakest rule that would end the wait: a majority in which nobody is confirmed is a quorum. With one reboot and one old disk of three, it finds a leader that lacks a committed write.

**Cost.** The cluster waits for the fifth machine. An operator who knows that its disk is lost starts it with an empty folder, which counts as one of the two.

**Tests.** `four_rebooted_replicas_cannot_know_that_they_hold_every_write` runs the second history on the real replica code, and ends with every write saved. `a_rebooted_majority_that_serves_can_lack_a_commit` is the model checker's. `recovery/majority_survives_unserved` shows the wait.
