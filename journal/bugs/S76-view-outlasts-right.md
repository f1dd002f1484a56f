# S76: a view's rows outlasted a right that it asked about

**Found by** the `accessfix2` tester, a model.

**How it showed.** A cursor and a repeat kept the rows of a view that went by `pg_auth_members`, or by a privilege other than `SELECT`, after that was revoked. So they did after a view of `VALUES` was replaced.

**Cause.** The fix of S62 counted only lost rights to read, and no catalog beneath a view. A view with no sources passed for one whose sources the role can read.

**Fix.** Under such a view, the loss of any privilege or membership counts. A replaced view with no sources passes only for its owner.

**What failed.** That also withheld a view that only lists an enum's labels, as the `againfix2` tester, a model, found. A view of `pg_type` and `pg_enum` alone is now left out. One that also reads a table is not, since privileges decide which types a role sees.

**Tests.** `access/view_still_outlasts_right`, `access/catalog_view_withholds_repeat`.
