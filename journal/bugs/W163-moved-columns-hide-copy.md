# W163: after `DROP COLUMN`, a dump of loaded rows can be missed

**Found by** the `imports7` tester, a model.

**How it showed.** Its rows loaded twice if they had an instant, if a column was also renamed, or if it was an excerpt.

**Cause.** One sample goes by the columns' places, which a drop moves, and the other by their names and spelling.

**Fix.** **It is open.** No fix was built. Three rounds of fixes to these comparisons each left another hole or refused a sound file.

**Cost.** None.

**Tests.** `files/moved_columns_hide_copy`, which is expected to fail.
