# W152: with a horizon, a question about a view failed on another row

**Found by** the `views6` tester, a model.

**How it showed.** A division by zero, in a reader's condition on a row that the view leaves out, or in the view's column for a row that the reader did not pick.

**Cause.** Both came with [the whole-view check](S8-lookup-tells-hidden-patient.md). For a role that may read the tables the fence came down altogether. For any other, the check worked out every wanted column of every row.

**Fix.** An open fence holds back the conditions that can fail, and passes on early tries of them. It is taken apart only in a join of several members, which tests such conditions on finished rows.
The check works out only the columns that can hold a check (`checked_slots`).

**Tests.** The scripts `open_view_tries_dropped_rows` and `view_check_fails_on_other_row`.

**Left.** Another row's error in a condition of the view, or in a column with a subquery or a check, still refuses the view. To ignore it would leave the later rows unchecked.
