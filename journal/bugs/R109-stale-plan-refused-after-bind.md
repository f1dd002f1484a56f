# R109: postgres.js 4 was stuck after an `ALTER`

**Found by** the `poolfix2` tester, a model.

**How it showed.** A cached query whose columns had changed got `0A000` until its connection ended. Version 3 recovered.

**Cause,** from the driver's source. It drops a statement only for an error at Bind. Daybook learns the position, and so the columns, at Execute.

**Fix.** If Execute finds the statement stale, and the last unsent reply is its portal's BindComplete, the error takes that reply's place. Either way the server skips to Sync.
A second check at Bind would have had to guess the position.

**Test.** `statements/stale_plan_refused_after_bind`.
