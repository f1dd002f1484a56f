# W9: `backup` exited with 0, and lacked an acknowledged write

**Found by** the `user` tester, a model.

**How it showed.** Just after an election, a backup "reaches position 30", where a write had been acknowledged at 31.

**Cause.** It took the commit point of any node that called itself leader. A new leader's is stale until an entry of its own term commits.

**Fix.** The operator's connection can send `AskCommit`, which a leader answers only after committing in its term and hearing a quorum again. A
projection's poll was proposed, but it would have the command count votes itself, to save a round trip that does not matter here.

**Cost.** A run during an election may exit with 1, having saved what the replicas knew.

**Tests.** `only_a_leader_that_hears_a_quorum_gives_a_backup_its_commit_point` in `crates/cli/tests/cluster/backups.rs` tests the new
request. The script `backup_lacks_saved_write` shows the bug itself, but needs a race.
