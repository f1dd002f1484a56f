# H63: a damaged leader keeps an empty replica out while no archive answers

**Found by** the `core3` tester, a model.

**How it shows.** The leader has a bad byte between its own floor and a peer's higher one. An empty replica takes the leader's floor, and waits for entries that only the archives have. `daybook lead` with that peer ends it, and so does an archive's return.

**Cause.** Only the leader's floor was offered.

**Fix.** A confirmed peer that is asked for entries below its floor offers that floor too. A replica whose fetch has stood still for 5 s asks the leader for the hash there, and takes the floor if it agrees. So it is taken on the terms of a fetch, as the leader's is.
No message is new, and 0.5.0 ignores a floor that is not the leader's.

**Not taken.** A leader that cannot repair itself could hand over, but that must not go round for ever when all are damaged.

**Cost.** A fetch that stalls for another reason may also skip to a peer's floor. Those entries are in two archives.

**Test.** `recovery/damaged_leader_keeps_empty_replica_out`.

**Left.** The `lastfix4` tester, a model, showed that the empty replica still stays out if the damage covers the entry at the peer's floor: `recovery/leader_damaged_at_peers_floor`. No fix was tried.
