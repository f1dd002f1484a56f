# R3: `status --wait` passed, and stopping one replica then failed writes

**Found by** the `status2` tester, a model.

**How it showed.** With three replicas, in three ways: one's syncs took 15 s each, the two followers had no link to each other, or one's clock was a second behind.

**Cause.** Soundness was the leader's view of each replica at one moment. A slow disk looked well for the first two seconds of each write, and `--wait` needs only one good look. Nothing asked whether those that would be left could work together.

**Fix.** A write of two seconds leaves its replica unsound for four more. `--wait` also needs, for each log replica, a majority without it that is sound, linked and on time, and another source for every node. `member replace` asks the same of the one that it replaces. Elections and quorums use none of this.

**Tests.** `a_cluster_is_whole_only_if_any_one_log_replica_may_stop` in `crates/node`, and `operations/wait_passes_unreliable`.

`time/one_slow_clock`, `time/leader_keeps_refusing` and `time/dead_peer_vouches` used `--wait` to set up a cluster with one wrong clock of three, which it now refuses. They wait for its earlier conditions instead. Their faults and checks are unchanged.

**Cost.** `--wait` takes up to four seconds longer after a stall. With three replicas it fails while one clock is wrong or one link is cut.

**What is left.** A slow disk that has had nothing to write for four seconds looks well.
