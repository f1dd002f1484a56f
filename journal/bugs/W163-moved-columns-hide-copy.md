# W163: after `DROP COLUMN`, a dump of loaded rows can be missed

**Found by** the `imports7` tester, a model.

**How it showed.** Its rows loaded twice if they had an instant, if a column was also renamed, or if it was an excerpt.

**Cause.** One sample goes by the columns' places, which a drop moves, and the other by their names and spelling.

**Fix.** The comparisons are gone. A new load needs an empty table or a name: see [loads.md](../loads.md).

**Cost.** None.

**Tests.** `files/moved_columns_hide_copy`.
