# R98: a query bound just before its position commits gets `0A000`

**Found by** the `cachefix` tester, a model. 0.5.0 has it.

**How it shows.** Parse and Bind come while the `AS OF` position is ahead, and Execute, with no Describe, after it commits. The error blames a change of the result's type. It should be the row, or `YD001`.

**Cause.** The statement's description is still Parse's `YD001`. Execute checks the real columns against that, though the client was told of none. It remains from W174.

**Fix.** A statement that has had no description, and has its position in its text, may give any columns: it can only ever have one set. It costs nothing.

**Test.** The timed `statements/early_bind_gets_stale_plan`.
