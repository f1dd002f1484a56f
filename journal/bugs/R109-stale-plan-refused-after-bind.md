# R109: postgres.js 4 is stuck after an `ALTER`

**Found by** the `poolfix2` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** A cached query whose columns have changed gets `0A000` until its connection ends. Version 3 recovers.

**Cause,** from the driver's source. It drops a statement only for an error at Bind. Daybook learns the position, and so the columns, at Execute.

**Test.** `statements/stale_plan_refused_after_bind`, which is expected to fail.
