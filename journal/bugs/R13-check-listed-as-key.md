# `key_column_usage` listed the columns of checks

**Found by** the `values2` tester, a model. The fix of R13 caused it.

**How it showed.** `information_schema.key_column_usage` had `('rx_mg_check', 'mg')`.

**Cause.** The view relied on a check's `conkey` being NULL.

**Fix.** It lists keys only. `constraint_column_usage`, the other reader of `conkey`, lists checks, as PostgreSQL's does.

**Tests.** `check_listed_as_key`, and both views in `tests/differential/test_readings.py`.

**Cost.** None.
