# S62: a view that goes by `pg_has_role` outlasted the membership

**Found by** the `clients2` tester, a model.

**How it showed.** After `REVOKE ward_a FROM ana`, her repeat, held cursor and running `COPY` still gave the ward's rows.

**Cause.** Only a policy's calls of `pg_has_role` were known to matter.

**Fix.** Each answer that the function gives a view is one of the result's [grounds](../grounds-of-an-answer.md). Under a view that asks `has_table_privilege` or its like, the loss of any right to read counts.

**Test.** `access/view_outlasts_membership`.
