# R4: a `restore` or an `init` that stopped at the bundles could not run again

**Found by** the `user` tester, a model.

**How it showed.** The second run said that `cluster.toml` exists, and no command writes bundles.

**Cause.** The configuration was saved first, since the bundles were packed from that file.

**Fix.** They are packed from the configuration in memory, while the folder is still marked as unfinished. A later run clears them with the rest.

**Cost.** None.

**Tests.** `a_founding_that_stops_at_the_bundles_can_run_again` in `crates/cli/tests/cluster/output.rs`, and the script `restore_cannot_run_again`.
