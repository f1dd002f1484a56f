# A timeline's downloads were not the timeline

**Found by** the `console` tester, a model, in Chromium.

**How it showed.** The CSV lacked a dropped column's change, and the person (console-6).

**Cause.** Both downloads asked `history()` at the latest position, which has only today's columns.

**Fix.** The CSV is made from the page's own events. A receipt signs one query at one position, so it signs the history at the position shown,
with the person, and the page says so. Both end at that position. A page of events no longer ends between two versions of one entry; that has no test.

**Test.** "a timeline's downloads have what it shows" in `tests/console/console.test.js`.

**Cost.** The CSV has other columns: a line for each field of each event.
