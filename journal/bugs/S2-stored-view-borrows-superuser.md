# A view that a member had given to a superuser still read every table after the upgrade

**Found by** the `schemas` tester, a model.

**Cause.** The fix of S2 refused new statements, and the catalog does not say who wrote a view.

**Fix.** The log does. The entry that commits version 4 looks at each view of a superuser, dropped ones too, for the last entry that gave it its
query or its owner. If the owner was a superuser then and the actor was not, the view reads as that actor (`Access::reads_as`). A superuser
undoes that by replacing the view or setting its owner. Taking `SUPERUSER` from every view whose owner has members would have broken honest ones.

**Test.** `a_view_that_a_member_gave_*` in `crates/cli/tests/cluster/first_release.rs`.

**Changes that have expired.** The first fix left those views as they were (W65). The `second` tester, a model, showed that the member then still reads
through them (`horizon_hides_borrowed_view`). Judging by the definition's stamp alone was rejected: a member's rename leaves the same stamp. But the log keeps
every entry, so the upgrade now replays the catalog from it (`Replay`), and judges by the same rule. This runs again on a cluster of version 4.
Reading only where the owner has members today was rejected, since a former member may have left herself a grant.

**Cost.** If a superuser owns a view whose last change has expired, each projection reads the log up to that change before the cluster serves, once.
On a long log that takes as long as reading it; this was not measured. On a cluster of version 4, setting the same owner on a view that had not been mended
left no trace, so such a view closes, and must be adopted again.
