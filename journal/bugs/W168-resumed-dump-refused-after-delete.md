# W168: a stopped dump stays refused after the other load's rows are deleted

**Found by** the `imports7` tester, a model.

**How it showed.** It did so if a client had added a row since.

**Cause.** The table is not empty, so the other load's rows may still be there.

**Fix.** The comparisons are gone. A new load needs an empty table or a name: see [loads.md](../loads.md).

**Cost.** None.

**Tests.** `files/resumed_dump_refused_after_delete`.
