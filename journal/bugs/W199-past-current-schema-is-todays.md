# W199: `current_schema` at a past position follows the schemas of today

**Found by** the `names` tester, a model.

**How it shows.** With the path `north, public`, one query `AS OF` gave `north`, and `public` once `north` had been dropped.

**Cause.** The function did not make its plan keep the catalog of the position read, so it got today's. The report blamed empty schemas, but a control with a table in the schema showed it too.

**Fix.** It does now, as `current_schemas()` did. Such a plan is made again after a change of grants.

**Test.** `schema/past_current_schema_is_todays`.
