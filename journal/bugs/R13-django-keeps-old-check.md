# A Django migration left the check that it was to remove

**Found by** the `drivers` tester, a model.

**How it showed.** After `PositiveIntegerField` became `IntegerField`, saving -1 got `23514`.

**Cause.** Django finds a field's check by `pg_constraint.conkey`, which was NULL for checks.

**Fix.** It lists the columns that the check's text names.

**Tests.** `django_keeps_old_check`, and the query of `conkey` in `tests/differential/test_readings.py`.

**Cost.** A read of `pg_constraint` parses each check.
