# W186: a timeline showed another schema's value

**Found by** the `console` tester, a model.

**How it showed.** For a table whose key came after a column with a default, it said that the column had changed from the default of its namesake in `public`.

**Cause.** `fill_added` spelt the table by itself, without the schema.

**Fix.** It uses `spelt`, as every statement of the console now does.

**Cost.** None.

**Test.** "a timeline takes an added column's value from its own table" in `tests/console/meanings.test.js`, in Chromium. It failed without the fix.
