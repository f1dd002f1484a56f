# W154: a migration closed the past of an old view that it had not changed

**Found by** the `views6` tester, a model.

**How it showed.** After a new column and the same `CREATE OR REPLACE VIEW`, the readers of a view from 0.3.0 got `42501` for all of its past. A `*` anywhere after `FROM` was enough.

**Cause.** [W120's rule](W120-old-view-narrowed-before-upgrade.md) searched the text even where digests had shown that nothing was bound again.

**Fix.** Beside the digests of its last definition from an earlier release, a view stores that definition's sources (`earlier_sources`). The text is searched only for columns gained up to then.

**Weighed.** Skipping the rule whenever there are such digests would open a still older definition that the earlier release had narrowed.

**Test.** The script `old_view_past_refused_for_star`.

**Left.** If the earlier release itself ran the migration, the text still decides, and errs towards closing.
