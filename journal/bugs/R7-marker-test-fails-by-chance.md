# R7: the marker's test failed by chance

**Found by** a fixer, a model, in one run of the tests of `crates/node`.

**How it showed.** Opening a marker's folder just after its release gave `InUse`.

**Cause.** By reading: another test starts a child, which shares the lock until it runs its program.

**Fix.** `a_marker_lasts_only_in_a_private_folder_that_one_process_holds` waits for the lock, and fails if it is never released.

**Review.** The `last4` tester, a model, found it slightly weaker, since a late release now passes.
