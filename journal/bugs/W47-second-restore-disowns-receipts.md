# W47: a second restore dropped the keys of the receipts made since the first

**Found by** the `tools` tester, a model.

**How it showed.** A was restored as B, and B as C, both with A's files. C's keys failed every true receipt of B.

**Cause.** Nothing compared the cluster in `cluster.toml` with the backup's, and the inherited checkpoint key passed.

**Fix.** `restore` refuses another cluster's file, unless `--accept-other-config` says that the right one is lost. It and the manual say to keep the new one.

**Not taken.** Putting the projections' keys in the backup. Their list is signed by an operator's key that a restore does not inherit, so whoever
could write to the backup could add a key.

**Cost.** Restoring A's backup with B's file needs the flag too.

**Tests.** `a_restore_refuses_another_clusters_key_or_configuration` in `crates/cli/tests/cluster/backups.rs`.
