# S76: a view's rows outlasted a right that it asked about

**Found by** the `accessfix2` tester, a model.

**How it showed.** A cursor and a repeat kept the rows of a view that went by `pg_auth_members`, or by a privilege other than `SELECT`, after that was revoked. So they did after a view of `VALUES` was replaced.

**Cause.** The fix of S62 counted only lost rights to read, and no catalog beneath a view. A view with no sources passed for one whose sources the role can read.

**Fix.** Under such a view, the loss of any privilege or membership counts. A replaced view with no sources passes only for its owner.

**Test.** `access/view_still_outlasts_right`.
