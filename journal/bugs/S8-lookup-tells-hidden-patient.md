# S8: `YD002` tells of a patient whom a view hides

**Found by** the `last3` tester, a model.

**How it showed.** In a view that picks rows through a staff table, a hidden patient gave `YD002`, and an absent one no rows. `41c00ba` has it, and 0.3.0 does not.

**Cause.** The reader's condition passed the view's fence, and so chose the rows that the view's lookup met.

**Fix.** No check beneath a fence meets a reader's condition (`query/src/plan/fence.rs`). The view is run by itself with every check, and then for the reader with none.
In the first run the fences of the same owner's views come down, and a lookup follows all that can drop its row, so a row that the view plainly leaves out refuses nothing.
Another owner's fence stays, or a reader would put its condition in a view of its own. A role that may read all the tables gets the view as a plain subquery.
The rules that dropped probes within views are gone.

A receipt is always checked on the whole view, so that its replay needs no role. That alone failed a true receipt of an earlier release, so a refused replay is tried again for just the rows picked, and then [with no horizon](W150-true-old-receipts-fail.md).

**Weighed.** Marking a row, and raising the error above the outermost fence, fails where the expired version itself decides whether the row is shown, as in `lookup_tells_hidden_row`:
a marked row that survives is a leak, and one that does not is a silent gap. Refusing every such view once there is a horizon tells nothing at all, but no condition could mend the view.

**Tests.** `session/tests/stories/expired_views.txt`, and the scripts `lookup_tells_hidden_patient` and `old_receipt_of_view_row`.

**Cost.** With a horizon, each statement of a role that may not read the tables reads such a view whole once more, and one old row refuses it all, until the view leaves that row out.
A condition that reaches the lookup only through a join with a group, a `DISTINCT ON` or a shared query does not narrow the check. Such a view is no longer run as a prepared lookup.

**Left.** The refusal tells that some row of the view's tables asks for an expired version. No answer that is never silently short can hide that.
A reader's own comparison of a view's stamp with another of its columns is checked only on the rows that the view gives.
