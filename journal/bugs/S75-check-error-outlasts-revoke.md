# S75: a failed request's repeat quoted a value that its role had lost

**Found by** the `accessfix2` tester, a model.

**How it showed.** An `UPDATE` or an `ADD CHECK` failed in a check's cast, which quoted a stored value. The repeat quoted it after `REVOKE`.

**Cause.** A write's plan does not count what the table's own expressions read.

**Fix.** Such an error is stored with no grounds, so any loss withholds it.

**Test.** `access/check_error_outlasts_revoke`.
