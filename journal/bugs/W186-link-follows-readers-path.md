# W186: one link gave two answers

**Found by** the `console` tester, a model.

**How it showed.** A colleague with another `search_path` opened a query's link, and got another table's rows.

**Cause.** The address had the text and the position, but not the path.

**Fix.** It has the path, with the author's name in the place of `$user`, and so does the link's receipt. That alone was not enough: a schema that the colleague may not use is skipped in silence, and the name again finds another table. Such a link now gets `42501`. So does a recorded read that is asked again.

**Cost.** That refusal comes even if the query names nothing in the schema. Editing the query runs it under the visitor's own path.

**Test.** "a query's link means the same tables to every role, or is refused" in `tests/console/meanings.test.js`, in Chromium. It failed without the fix.
