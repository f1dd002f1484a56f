# W215: a window's `FILTER` did not guard its argument

**Found by** the `core2` tester, a model.

**How it showed.** `sum(quantity / days) FILTER (WHERE days <> 0) OVER (ORDER BY id)` got `22012`, where PostgreSQL answers.

**Cause.** A window's arguments are worked out for every row before the sort, and an error was raised there.

**Fix.** It needed none of its own: [a failed value](../deferred-errors.md) is now an error only when a call reads it.

**Test.** `queries/window_filter_guards_nothing`.
