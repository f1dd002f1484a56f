# W25: the feed was silent when a column was renamed or converted

**Found by** the `reports` tester, a model. The `user` tester, a model, found that the manual denied the rows that the feed did give.

**How it showed.** After two columns swapped names, a copy kept from the feed had the morning dose in the evening, for good.

**Cause.** The feed looked for two kinds of change, a dropped column and a new default, and not at what a row shows.

**Fix.** Where a definition changes in a way that can show, each row's document is made under both, and a row is given if they differ.
A missing column counts as NULL, as it did. A row that 0.3.0 left unconvertible is passed over, since it has no document and must not
stop the feed. The manual now says which schema changes give rows.

**Tests.** `session/tests/stories/changes.txt`, and the scripts `feed_misses_renamed_column` and `feed_rows_for_schema_changes`.

**Cost.** Renaming or converting a column gives a follower up to one row for each row of the table, also at past positions.
