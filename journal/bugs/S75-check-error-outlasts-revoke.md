# S75: a failed request's repeat quoted a value that its role had lost

**Found by** the `accessfix2` tester, a model.

**How it showed.** An `UPDATE` or an `ADD CHECK` failed in a check's cast, which quoted a stored value. The repeat quoted it after `REVOKE`.

**Cause.** A write's plan does not count what the table's own expressions read.

**Fix.** Such an error keeps its plan's grounds, and gains the role's right to read the tables whose stored rows it may have met. For a change of schema, those are all that the role owns.

**What failed.** I first stored it with no grounds. The `againfix2` tester, a model, found that an unrelated loss then withheld it, and that a changed policy or view did not. No release had that.

**Tests.** `access/check_error_outlasts_revoke`, `access/check_makes_commit_look_denied`, `access/check_lets_error_outlast_policy`.
