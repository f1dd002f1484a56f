# A view that a member had given to a superuser still read every table after the upgrade

**Found by** the `schemas` tester, a model.

**Cause.** The fix of S2 refused new statements, and the catalog does not say who wrote a view.

**Fix.** The log does. The entry that commits version 4 looks at each view of a superuser, dropped ones too, for the last entry that gave it its
query or its owner. If the owner was a superuser then and the actor was not, the view reads as that actor (`Access::reads_as`). A superuser
undoes that by replacing the view or setting its owner. Taking `SUPERUSER` from every view whose owner has members would have broken honest ones.

**Test.** `a_view_that_a_member_gave_*` in `crates/cli/tests/cluster/first_release.rs`.

**Cost.** Where the change has expired, the oldest retained version stands for it. A superuser's later `GRANT` or rename then hides a member's
change, and a member's is taken for one. So a cluster with a horizon must still review such views.
