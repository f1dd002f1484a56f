# W207: an argument still changes the past through a cursor, or where a driver would round it

**Found by** the `lastfix` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** After a column is widened, the same asyncpg call at the same position gives other rows: through `DECLARE`, and for 1/3 as a `REAL` or 30.0 as an `INT`.

**Cause,** by reading. W200's fix misses `DECLARE`, and keeps today's type unless the value's text is the same in both. This is the third case of its kind, after W174 and W200, so the next fix should change the mechanism.

**Test.** `statements/argument_still_changes_past`, which is expected to fail.
