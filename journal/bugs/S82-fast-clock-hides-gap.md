# S82: a projection with a fast clock lost reads, and `readers()` had no gap

**Found by** a tester's lead, which the `archive` fixer, a model, showed.

**How it showed.** A projection that was an hour ahead lost its folder, with a `synced` role's read. The role was made `strict` before the loss was found. The gap was then one of logins only.

**Cause.** A claim says since when records may be uncommitted, by the projection's clock. `had_role` compared that with the log's time for each change of roles.

**Fix.** A gap starts no later than the log's time for the entry that wrote the claim. A renewal may commit late, so it also takes off what its clock is known to be ahead.

**Cost.** None that is known.

**Test.** `read_log/fast_clock_hides_gap`. It does not reach a late renewal.
