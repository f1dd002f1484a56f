# W164: a dump in local time is missed if it has far instants

**Found by** the `imports7` tester, a model.

**How it showed.** Rows with `9999-12-31`, the year 1 or an array of instants loaded twice.

**Cause.** Those values are compared as they are written.

**Fix.** The comparisons are gone. A new load needs an empty table or a name: see [loads.md](../loads.md).

**Cost.** None.

**Tests.** `files/far_instant_in_local_time_loads_twice`.
