# W120: a view that an earlier release had narrowed by the same text showed its hidden rows

**Found by** the fixer of S8, a model, from reading the code.

**How it showed.** Under 0.3.0, a migration added a column and the same `CREATE OR REPLACE VIEW` took it up. After the upgrade, the view's reader still got the hidden row `AS OF`.

**Cause.** Neither definition has [digests](S8-same-text-opens-past.md), so they were compared by the names that both knew.

**Fix.** A past definition with no digests counts as another query if today's knows more columns, and the text could take one up (`View::may_have_rebound`): it has that name, `NATURAL`, or a `*` that is more than passed along.
A source view that had gained columns always counts, since their names were not stored. The upgrade's search for a view's author keeps the old comparison.

**Weighed.** Counting every new column would close the past of each view that a migration only widened.

**Test.** The script `old_view_narrowed_before_upgrade`.

**Cost.** Where an earlier release did the replacing ([W154](W154-old-view-past-refused.md)), the rule reads the text, so it closes some pasts that were the same. A role that may read the view's tables still reads those.

**Left.** A source view's new column is noticed only at positions after it was added.
