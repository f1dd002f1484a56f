# W18: versions from before a `TRUNCATE` vanished once an indexed column was retyped

**Found by** the `past` tester, a model.

**How it showed.** After `TRUNCATE`, `DROP INDEX`, a change of type and `CREATE INDEX`, `history()` and `diff()` by that
column had nothing from before the `TRUNCATE`.

**Cause.** The earlier space's index was matched by its columns' cells alone, and searched with a key of the new type.

**Fix.** `Table::keys_alike` also requires that the columns still make the same keys. Otherwise that space is scanned.
The change feed and the history of an added key use the same test.

**Tests.** `session/tests/stories/past_after_changes.txt`, and the script `retyped_index_after_truncate`.

**Cost.** Such a lookup scans the history from before the `TRUNCATE`.
