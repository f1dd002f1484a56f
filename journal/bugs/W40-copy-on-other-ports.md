# W40: `up --base-port` started a copy of a running cluster

**Found by** the `imports` tester, a model.

**How it showed.** The copy ran with the original's id and keys, and a backup took its entries for the original's.

**Cause.** The ports were moved before `up` looked for nodes that run from another folder.

**Fix.** It looks at the old ports first, and changes nothing if it refuses.

**Cost.** None.

**Tests.** `up_does_not_take_a_running_cluster_for_its_copy` in `crates/cli/tests/cluster/backups.rs`.
