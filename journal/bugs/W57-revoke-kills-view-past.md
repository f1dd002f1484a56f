# One `REVOKE` made a view's past unreadable, to superusers too

**Found by** the `schemas` tester, a model. It came with the fix of S10.

**How it showed.** After `REVOKE ALL ON report FROM etl`, the dropped view of that name gave `42501` at every position, whatever was granted.

**Cause.** One field said both who owns a view and whose privileges it reads with. The revoke gave it to `RoleId::NOBODY`, which has none.

**Fix.** `Access::reads_as` keeps the role. That alone leaves the same dead end where the role is dropped, or loses a dropped table below
the view, since no `GRANT` reaches a dropped table whose name is taken. So where the view or its source has been dropped, the reader's own `SELECT` on the source
counts too. That shows nothing which the reader could not query directly.

**Test.** `crates/write/tests/scripts/revoke-dropped.test`.

**Cost.** None.
