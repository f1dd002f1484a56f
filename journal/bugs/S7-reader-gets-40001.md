# A reader's cursor ends when its view is replaced by one that shows no less (a stated limit)

**Found by** the `guard2` tester, a model (guard2-5).

**How it showed.** In a read-only transaction, `FETCH` got `40001` after the view gained a `LEFT JOIN`, or a condition that drops no row. P12 says that a reader never gets `40001`.

**Cause.** [The check of cursors](S7-allowed-query-cut-off.md) lets only a longer select list pass, and gave `40001` for every other replacement.

**What changed.** The code is now `55000`. `a_cursor_outlives_a_wider_view_and_ends_after_another` in `crates/session/tests/session/revocations.rs` expects that in place of `40001`. A loop that retries on `40001` no longer retries it.

**Why it stays.** The cursor still ends, where 0.3.0 finished it. Whether one query shows all that another did cannot be decided in general, and going on would leak the rows that a narrower view hides.
With integer arithmetic in a condition, "the new query drops no row" says that a polynomial has no root, which no algorithm decides. So every safe rule ends some cursor that it need not.

Two narrower rules were weighed, and not built. An added `LEFT JOIN` is no widening by itself: it can repeat rows, which changes a count or a window, and its table can take over a bare name in a subquery.
Running both queries at the cursor's position and comparing them would decide the script's cases, but the new query need not bind there, and each `FETCH` after a replacement would read both views whole.

**Test.** `access/reader_gets_40001` asserts the refusal, its hint, and that a new cursor gives every row.
