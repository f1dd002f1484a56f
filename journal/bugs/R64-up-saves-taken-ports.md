# R64: `up --base-port` saved ports that were taken

**Found by** the `operator3` tester, a model.

**How it showed.** It failed, and so did the next plain `up`.

**Cause.** Only a new cluster's ports were tried before they were saved.

**Fix.** A move tries them too, and changes nothing if one is taken.

**Test.** `up_does_not_save_ports_that_are_taken` in `crates/cli/tests/cluster/slips.rs`.
