# A member of a superuser role read every table

**Found by** the `access` tester, a model (access-9).

**How it showed.** She gave her view of a forbidden table to that role, or replaced a view that it owned, and read the view.

**Cause.** A view reads as its owner, `SUPERUSER` included. A member inherits ownership, so she could write the query of such a view.

**Fix.** Only a superuser may give a view to a superuser, or replace one that a superuser owns. Taking `SUPERUSER` out of views instead
would have broken every view that an administrator made of another role's table. A role that is made a superuser later keeps its
views, and the manual says to review them.

**Test.** `crates/write/tests/scripts/stand-ins.test`.

**Cost.** None.
