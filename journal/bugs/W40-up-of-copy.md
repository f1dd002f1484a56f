# W40: `up` on a copy of a running cluster's folder served the original

**Found by** the `operator` tester, a model.

**How it showed.** It said "ready" for the copy, and a `DELETE` through it emptied the original's table.

**Cause.** It adopted any node that answered with the same cluster id and name.

**Fix.** A node that answers must hold the lock of its data folder here. Otherwise `up` starts nothing, and names `backup` and `restore`.

**Cost.** `up` also refuses beside a node that was started by hand with another `--data`.

**Tests.** `up_does_not_take_a_running_cluster_for_its_copy` in `crates/cli/tests/cluster/backups.rs`, and the script `up_of_copy_is_original`.
