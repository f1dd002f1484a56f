# A link to a replaced table said that it had not been created

**Found by** the `console` tester, a model, in Chromium.

**How it showed.** As the title says, although `AS OF` gave the record (console-7). Had the copy existed by then, the link would have shown the copy's record.

**Cause.** When no table had the link's id, the page took today's table of that name.

**Fix.** It reads the table that had the name at that position, and says that it is another than today's.

**Test.** "a link to a table that has been replaced ..." in `tests/console/console.test.js`.

**Cost.** Such a record has no timeline on the page.
