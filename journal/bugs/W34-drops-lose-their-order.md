# `ALTER TABLE` refused lists that PostgreSQL and earlier releases run

**Found by** the `values2` tester, a model. The fix of W34 caused it.

**How it showed.** `DROP parent, DROP CONSTRAINT one` got `2BP01`. `ADD old int, DROP code, ADD code text` got `0A000`.

**Cause.** Only some drops went first, so that a table was never without a column.

**Fix.** All drops go first, as written, then new columns, then the rest. The table must have a column at the end. A list with a `RENAME`, which PostgreSQL lacks, runs as written.

**What failed.** Adding early only the columns that take a dropped name changed the columns' order.

**Tests.** `drops_lose_their_order`, `test_alter_table_drops_first` in `tests/differential/test_readings.py`, and the end of `crates/write/tests/scripts/alter.test`.

**Cost.** As in PostgreSQL, a list can no longer alter a column and then drop it.
