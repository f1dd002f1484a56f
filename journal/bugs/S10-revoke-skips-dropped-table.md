# After a successful `REVOKE`, the role still read a table that a copy had replaced

**Found by** the `audit` tester, a model (audit-1).

**How it showed.** The role read the old table's rows through `AS OF` and the change feed, either as that table's owner, or because
the revoker owned only the new table.

**Cause.** `REVOKE` did nothing to a dropped table's owner, and silently left out the dropped tables that the revoker did not own.

**Fix.** Revoking `SELECT` from a dropped relation's owner gives it to `RoleId::NOBODY`, so a dropped view gains no heir's privileges.
If the role holds the privilege on a dropped relation that the revoker does not own, the statement fails. Letting a name's owner revoke
there was the other way, but then any role with `CREATE` could take a dropped table's name and shut its auditors out.

**Test.** `crates/write/tests/scripts/revoke-dropped.test`.

**Cost.** Such a `REVOKE` needs a superuser, or an owner of both tables.
