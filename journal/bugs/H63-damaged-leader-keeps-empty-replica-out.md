# H63: a damaged leader keeps an empty replica out while no archive answers

**Found by** the `core3` tester, a model. **It is open,** and no fix was tried.

**How it shows.** The leader has a bad byte between its own floor and a peer's higher one. An empty replica takes the leader's floor, and waits for entries that only the archives have. `daybook lead` with that peer ends it, and so does an archive's return.

**Cause.** Only the leader's floor is offered.

**What a fix needs.** A peer's floor could be taken once the leader has vouched for its hash. Or a leader that cannot repair itself could hand over, which must not go round for ever when all are damaged.

**Test.** `recovery/damaged_leader_keeps_empty_replica_out`, which is expected to fail.
