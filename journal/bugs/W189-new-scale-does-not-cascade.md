# W189: a key's new scale fired no `ON UPDATE` action

**Found by** the `sql` tester, a model.

**How it showed.** A key went from 2.50 to 2.5. Its children kept 2.50 under `CASCADE`, and `SET NULL` and `RESTRICT` did nothing.

**Cause.** The old and new values were compared as numbers.

**Fix.** A parent has changed, and a child follows, unless the two are spelt alike.

**Cost.** `RESTRICT` now refuses such an update, as PostgreSQL does.

**Tests.** `schema/cascade_skips_new_scale`.
