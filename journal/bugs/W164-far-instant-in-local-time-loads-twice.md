# W164: a dump in local time is missed if it has far instants

**Found by** the `imports7` tester, a model.

**How it showed.** Rows with `9999-12-31`, the year 1 or an array of instants loaded twice.

**Cause.** Those values are compared as they are written.

**Fix.** **It is open.** No fix was built. Three rounds of fixes to these comparisons each left another hole or refused a sound file.

**Cost.** None.

**Tests.** `files/far_instant_in_local_time_loads_twice`, which is expected to fail.
