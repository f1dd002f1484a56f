# R98: a query bound just before its position commits gets `0A000`

**Found by** the `cachefix` tester, a model. 0.5.0 has it. **It is open,** and no fix was tried.

**How it shows.** Parse and Bind come while the `AS OF` position is ahead, and Execute, with no Describe, after it commits. The error blames a change of the result's type. It should be the row, or `YD001`.

**Cause,** partly traced. The statement's description is still Parse's `YD001`. Execute checks the real columns against that, though the client was told of none. It remains from W174.

**Test.** The timed `statements/early_bind_gets_stale_plan`.
