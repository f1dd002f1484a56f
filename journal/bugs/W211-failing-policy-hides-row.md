# W211: one policy's failure hid a row that another admits

**Found by** the `clients2` tester, a model.

**How it showed.** After a closed ward's role was dropped, auditors no longer got that ward's rows, though their own policy was `USING (true)`.

**Cause.** [S53](S53-slip-opens-rows.md) made `pg_has_role` fail for an unknown role. Permissive policies are joined by `OR`, and a failure in one arm hid the row before the others were tried.

**Fix.** After such a failure, each arm is tried by itself. That holds for an `OR` at the top of one policy too.

**Cost.** Only a row on which a policy fails is tested again.

**Test.** `access/dropped_role_hides_rows_from_auditor`.
