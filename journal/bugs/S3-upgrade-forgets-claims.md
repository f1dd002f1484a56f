# The upgrade from `ffdf4f4` wiped the claims, so lost reads left no gap

**Found by** the `guard` tester, a model (guard-1).

**How it showed.** A `synced` role read, and the cluster was killed. With the folder put back to an older copy, or a bit flipped, the old build showed a gap and the new one did not.

**Cause.** The [fix for folders from before claims](S3-first-claim-hides-loss.md) overwrote every claim of a log below version 5. Version 4 had true ones.

**Fix.** The upgrade writes a claim only where there is none.

**Test.** `the_upgrade_keeps_the_claims_that_a_log_has` in `crates/cli/tests/cluster/stored.rs`. The tester's script needs a build of `ffdf4f4`, so it is not kept.

**Cost.** None.
