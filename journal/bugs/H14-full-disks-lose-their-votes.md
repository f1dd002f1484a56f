# H14: two full disks gave up their confirmations for one rebooted replica

**Found by** the `links2` tester, a model. [An earlier fix](H14-full-disk-blocks-rejoin.md) caused it.

**How it showed.** Of five replicas, two filled and one rebooted. The leader died later, and freeing space brought nothing back.

**Cause.** Both full replicas drew new incarnations so that the rebooted one could count. Four confirmed replicas became three.

**Fix.** Replicas make way only if at least as many are confirmed in their place. `daybook status` now names a full or hung disk as a reason for being unconfirmed.

**Cost.** This undoes that part of the earlier fix. With two full disks and one reboot, writes wait for space, as in 0.4.0, and reads go on. That ends with the remedy that the operator expects, where the other outage needed a dead machine. Space kept in reserve would avoid both, and was not tried.

**Test.** `two_full_disks_keep_their_confirmations_beside_one_rebooted_replica` in `crates/log/tests/log/sick_disks.rs`, and `availability/full_disks_lose_their_votes`.

The tester also saw that the last check of `confirmed_replicas_that_only_answer_do_not_commit_incarnations` could not fail, since hung disks save no vote. They now restart with sound disks, and a control shows that the same three do elect while they are confirmed.
