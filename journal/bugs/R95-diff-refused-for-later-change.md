# R95: a diff is refused for a change after its span

**Found by** the `checks` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** `diff(t, a, b)` gets `55000` if a column was dropped and added again after `b`, though the query does not name it. With `AS OF POSITION b` it answers.

**Cause,** by reading. A diff has the columns of the position read, and compares all of them with those at `b`.

**Test.** `history/diff_refused_for_later_change`, which is expected to fail.
