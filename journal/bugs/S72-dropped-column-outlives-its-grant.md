# S72: `DROP COLUMN` returned while a projection still honoured the column's grants

**Found by** the `clients2` tester, a model, as a lead.

**How it showed.** A projection that was paused during the drop went on to give the column's past.

**Cause.** The drop revokes those grants, but did not wait as `REVOKE` does.

**Fix and cost.** It waits for every projection, if the column had grants.

**Test.** `access/dropped_column_outlives_its_grant`.
