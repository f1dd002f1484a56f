# W18: a value from `history()` was stored in a `VARCHAR(n)` that it did not fit

**Found by** the `sql` tester and the `past` tester, both models.

**How it showed.** After a column was shortened to `VARCHAR(3)`, restoring an old value from `history()` stored eight
characters. `::varchar(3)` did not cut it either.

**Cause.** `history()` labelled old values with today's length, so the cast was taken to do nothing.

**Fix.** A `VARCHAR` column of `history()` or `diff()` has no length.

That first broke views that 0.3.0 had stored over such a column: their query no longer gave the declared type, so they could
not be replaced, and counted as using every column. `ViewColumn::admits` now lets a view's `VARCHAR` lose its length.

**Tests.** `session/tests/stories/past_after_changes.txt`, and the script `varchar_limit_skipped`.

**Cost.** Drivers are told no length for those columns. Rows that were saved too long stay so.
