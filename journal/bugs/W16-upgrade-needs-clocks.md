# W16: after the upgrade, a cluster whose clocks differed admitted nobody

**Found by** the `clocks` tester, a model. Two changes caused it together: the first fix of W16, and cluster version 4.

**How it showed.** With clocks at -1, 0 and +1 s, every login was refused after the full stop, and 0.3.0 refused the folders.

**Cause.** Logins wait for the version's entry. That was an ordinary transaction, and so waited for the clocks to agree.

**Fix.** It is one of the cluster's own entries, and takes the last entry's time if there is no agreed one.

**Tests.** `two_clocks_that_differ_refuse_writes_until_a_third_decides` in the log's `clocks.rs`, and the regression script `upgrade_needs_clocks`.
