# A long result failed midway with `42501`, though its query was allowed

**Found by** the `guard` tester, a model (guard-4).

**How it showed.** An export of a view ended when the view gained a column. A read failed after its own transaction's `GRANT`.

**Cause.** The [check of each batch](S7-cursor-outlives-revoke.md) took any replaced view for a narrower one, and looked only at committed grants.

**Fix.** A view whose query only gained items in its select list counts as the same for a result that has begun (`session/src/widening.rs`).
Any other replacement may hide rows, so it still ends the result, at first with `40001`, and [now with `55000`](S7-reader-gets-40001.md).
Until its transaction commits, a query is held only to those needs that the committed catalog met when it began. After that a held cursor is held to all.
The same change checks the tables behind a view that only the cursor's transaction has, which were left out.

**Test.** `access/allowed_query_cut_off`, and three tests of cursors in `crates/session/tests/session/revocations.rs`.

**Cost.** A wider view still ends a result if it has `LIMIT` or `DISTINCT ON`, names another table, or is over 8 KiB long.
