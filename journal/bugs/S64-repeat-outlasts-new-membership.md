# S64: a repeat outlasted a membership that shuts its role out

**Found by** the `clients2` tester, a model.

**How it showed.** Under `NOT pg_has_role('suspended', 'MEMBER')`, a repeat got its row after `GRANT suspended`.

**Cause.** Only a lost membership counted as a change.

**Fix.** Each answer of `pg_has_role` is one of the result's [grounds](../grounds-of-an-answer.md), whether true or false.

**What failed.** A digest of all the role's memberships needed no notes while the statement ran. But any grant then ended its cursors, which `access/policy_outlasts_membership` caught.

**Cost.** Joining a group that the policy asked about ends a cursor, even if that would only show more.

**Test.** `access/repeat_outlasts_new_membership`.
