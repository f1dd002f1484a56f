# S8: writing a view again closes its past

**Found by** the `past2` tester, a model.

**How it shows.** After a source gains a column whose name another has, the same `CREATE OR REPLACE VIEW` gives readers `42501` at earlier positions.

**Cause.** The first fix of S8 compares every column name of every source, used or not.

**Tried, and undone.** A name counted only if the text had it, which [showed a masked column](S8-star-view-shows-old-column.md). A refusal is better than a leak.
A sure fix must compare the columns that the bound queries read. One part stays: a table that only one definition records, as a system function's argument, does not count.

**Fix.** Definitions are now compared by [what their queries were bound to](S8-same-text-opens-past.md).

**Tests.** `session/tests/stories/view_secrets.txt`, and the scripts `replayed_view_closes_past` and `star_view_shows_old_column`.

**Left.** Against a definition that an earlier release stored, every name still counts.
