# W75: a view of the feed followed a name, and not its table

**Found by** the `operator3` tester, a model.

**How it showed.** After a table's rename, a view over `daybook.changes(p, 'rx')` or `daybook.readers('rx', ...)` got `42P01`. Once another
table took the name, the view silently showed that one.

**Cause.** These functions look the name up when they run. Only `history()` and `diff()` made their table a source of the view.

**Fix.** A constant name in these two, and in `daybook.schema_changes()`, makes its table a source, and is bound as that table's name at the position read.

**Tests.** `session/tests/stories/changes.txt`, and the script `view_of_feed_follows_name`.

**Cost.** Dropping the table needs `CASCADE`. A view that was stored earlier has no record of which table it meant, and goes by name until it is replaced or its table is renamed.
