# W199: `current_schema` at a past position follows the schemas of today

**Found by** the `names` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** With the path `north, public`, one query `AS OF` gave `north`, and `public` once `north` had been dropped.

**Cause,** by reading. The function does not make its plan keep the catalog of the position read, so it gets today's. The report blamed empty schemas, but a control with a table in the schema showed it too.

**Test.** `schema/past_current_schema_is_todays`, which is expected to fail.
