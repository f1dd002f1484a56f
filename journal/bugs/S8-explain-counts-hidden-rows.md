# S8: `EXPLAIN ANALYZE` counted rows that a view hides

**Found by** the `access` tester, a model.

**How it showed.** Through `DISTINCT ON`, `LIMIT` or `GROUP BY`, a reader of the view alone counted one patient's rows.

**Cause.** Only a join or a condition counted as leaving rows out.

**Fix.** So does a group, a limit, `DISTINCT ON`, a recursion and any subquery. A view that only picks columns can still be explained.

**Tests.** `session/tests/stories/view_secrets.txt`, and the script `view_shows_more`.

**Cost.** `EXPLAIN` of such views needs `SELECT` on their sources.
