# W165: a settled load refuses new files again after a migration

**Found by** the `imports7` tester, a model.

**How it showed.** After the table was replaced by a copy, each new file needed `--again`.

**Cause.** Nothing records that the stopped load had been settled.

**Fix.** **It is open.** No fix was built. Three rounds of fixes to these comparisons each left another hole or refused a sound file.

**Cost.** None.

**Tests.** `files/settled_load_returns_after_migration`, which is expected to fail.
