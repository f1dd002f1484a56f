# W186: "Who saw it" listed the readers of another table

**Found by** the `console` tester, a model.

**How it showed.** An officer whose path began with `north` opened a record of `public.rx`, and got the readers of `north.rx`.

**Cause.** The page passed the table's name as it is shown to people, which leaves out `public`.

**Fix.** One function, `spelt`, writes a table for a statement, always with its schema. The pages get it as `sql`, and use nothing else.

**Cost.** None.

**Test.** "who saw a record is asked of its own table, whatever the path" in `tests/console/meanings.test.js`, in Chromium. It failed without the fix.
