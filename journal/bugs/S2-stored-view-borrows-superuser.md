# A view that a member had given to a superuser still read every table after the upgrade

**Found by** the `schemas` tester, a model.

**Cause.** The fix of S2 refused new statements, and the catalog does not say who wrote a view.

**Fix.** The log does. The entry that commits version 4 looks at each view of a superuser, dropped ones too, for the last entry that gave it its
query or its owner. If the owner was a superuser then and the actor was not, the view reads as that actor (`Access::reads_as`). A superuser
undoes that by replacing the view or setting its owner. Taking `SUPERUSER` from every view whose owner has members would have broken honest ones.

**Test.** `a_view_that_a_member_gave_*` in `crates/cli/tests/cluster/first_release.rs`.

**Cost.** Where the change has expired, the view is left as it was (W65). So a cluster with a horizon must still review such views.

**Still open.** The `second` tester, a model, showed it: a member replaces a superuser's view, the horizon passes, and after the upgrade the member
still reads through it (`horizon_hides_borrowed_view`). Judging by the definition's stamp alone was considered and rejected. A member's rename
leaves the same stamp, and so does a member's own view that a superuser then adopted, so sound views would close. The expired entries of the
log could tell these apart, but the upgrade reads only the store. Reading the log was not tried.
