# H33: A leader that is cut from the projections after a large write keeps the lead

**Found by** the `promises4` tester, a model.

**How it showed.** After a write of 50 MiB had been applied, no write committed for 7.5 s. Without it, that took 2.2 s.

**Cause.** There were two. A projection complains only once it has lost its connection, and it added the whole time that the leader had announced for the entry to that wait.
And the leader gave way to nobody until that time had passed.

**Fix.** On a projection's main lane, a log replica's notice counts for 500 ms, as it does between replicas. Each beat renews it, now also while an entry is being copied into that connection's queue.
A large entry keeps a leader from giving way for its projections' sake only until it has committed. The script's write now takes 2.9 s.

**What failed.** With the first change alone, the projections complained after 2.2 s, and the write still took 6.9 s.

**Cost.** A projection drops its connection to a replica whose sockets' thread stands still for 2.1 s during such work, and dials again.

**Tests.** `a_log_replica_that_stops_renewing_its_notice_is_dropped_before_its_work_is_due` and `notices_are_renewed_while_a_message_is_being_copied_into_the_queue` in `crates/cluster/tests/network.rs`,
`a_leader_that_projections_have_lost_gives_way_while_a_large_entry_is_still_announced` in `crates/log/tests/log/consensus.rs`, and `availability/cut_leader_after_large_write`.
