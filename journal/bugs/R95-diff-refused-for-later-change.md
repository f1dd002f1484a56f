# R95: a diff was refused for a change after its span

**Found by** the `checks` tester, a model.

**How it showed.** `diff(t, a, b)` got `55000` if a column was dropped and added again after `b`, though the query did not name it.

**Cause.** A diff has the columns of the position read, and compared all of them with those at `b`.

**Fix.** A column that was replaced after the span counts only if the query reads it.

**Test.** `history/diff_refused_for_later_change`.
