# W165: a settled load refuses new files again after a migration

**Found by** the `imports7` tester, a model.

**How it showed.** After the table was replaced by a copy, each new file needed `--again`.

**Cause.** Nothing records that the stopped load had been settled.

**Fix.** The comparisons are gone. A new load needs an empty table or a name: see [loads.md](../loads.md).

**Cost.** None.

**Tests.** `files/settled_load_returns_after_migration`.
