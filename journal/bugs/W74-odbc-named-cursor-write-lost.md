# W74: with psqlODBC's `UseDeclareFetch=1`, a write in autocommit was lost beside a cursor that the application had named

**Found by** the fixer of W74, a model, by reading.

**How it showed.** With such a result open, and after a `FOR UPDATE`, an update of a locked row succeeded and was not saved.

**Cause.** The refusal of a write whose commit the driver ignores knew the driver's cursors by their names alone, and `SQLSetCursorName` changes those.

**Fix.** They are also known by the driver's exact spelling of `DECLARE`. Its query at login would tell too, but not behind a pooler.

**Test.** The end of `crates/session/tests/stories/lost.txt`, and the regression `odbc_named_cursor_write_lost`.

**Cost.** Another client that begins a block with that very spelling, and writes while the cursor is open, gets `0A000` too.
