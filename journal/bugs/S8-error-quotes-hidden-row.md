# S8: an error quoted a row that a view hides

**Found by** the `audit` tester, a model.

**How it showed.** Over a view that casts a column, a second view left out sealed results. `WHERE patient = 'bob' AND value > 3` gave
`22P02` with bob's result. If the view hid rows by `EXISTS`, so did `SELECT *`.

**Cause.** `value > 3` cannot fail, so it passed the view's fence, and then took in the cast. And the inner view's columns were computed before the join.

**Fix.** Binding moves a member's computed columns above the fence, for inner and left joins. A short one that the view's own conditions
test is copied into them, where it fails only on finished rows. A condition on a column that stays below, and that can fail, does not pass the fence.

**Tests.** `session/tests/stories/view_secrets.txt`, and the script `view_error_quotes_hidden_row`.

**Cost.** Such a column is computed for each joined row, and not once for its own.

**Left.** The owner's expressions can still meet a hidden row where they are needed to find the view's rows: in a condition, or beneath a
group, a window, a `LIMIT` or a set operation that the view then joins. [Such an error now quotes nothing](S8-view-quotes-chosen-row.md).
