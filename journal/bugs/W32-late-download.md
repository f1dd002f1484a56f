# A CSV came late, of another position

**Found by** the `console` tester, a model, in Chromium.

**How it showed.** A download that was asked for with a typed position came only after the next click on Now (console-10).

**Cause.** The wish was kept under the table's name at the position, and never lapsed.

**Fix.** It is kept under today's name, and for one step only.

**Test.** "a download is of the typed position, ..." in `tests/console/console.test.js`.

**Cost.** None.
