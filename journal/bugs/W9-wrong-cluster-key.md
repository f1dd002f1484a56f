# W9: `restore` took another cluster's `cluster.key`

**Found by** the `user`, `reports` and `leads` testers, all models.

**How it showed.** The restore exited with 0, and every right password was then refused.

**Cause.** The key was copied with no test.

**Fix.** It must open the administrator's verifier in entry 1. The key never changes, so that is enough, and the refusal comes before the replay.

**Cost.** None.

**Tests.** `a_restore_refuses_another_clusters_key_or_configuration` in `crates/cli/tests/cluster/backups.rs`, and the script `restore_with_wrong_key`.
