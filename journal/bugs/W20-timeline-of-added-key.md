# W20: the console's timelines were wrong under an added key

**Found by** the `console` tester, a model, in Chromium.

**How it showed.** A live record's timeline ended in "Deleted". A renumbered record stayed in force under its old key. If
the key's column had been added and filled later, the versions from before then were missing.

**Cause.** The first two are those of `history()`: see `W20-history-of-added-key.md`. The third is that the timeline asked
only for versions that have the key, and the earlier ones have NULL. SQL had no way to name a row that has no key.

**Fix.** `history()` of such a table has a hidden column, `_stored_row`. Where a record's row was changed before the key was
valid, the timeline also asks for that row's versions up to then. Of a delete and an insert at one position, the insert is the newer.

The same function asked for `_position <=` a position below the horizon, and so got `YD002` for an old record of a table that
had been altered since (console-2, of W32). It now asks up to the horizon.

**Tests.** "under a key that was added later, ...", "before its key was added, ..." and "a version that the horizon has passed
has no link" in `tests/console/console.test.js`.

**Cost.** One more query for each timeline of such a table. A timeline that follows a stored row counts as a possible read of
the table's other records.
