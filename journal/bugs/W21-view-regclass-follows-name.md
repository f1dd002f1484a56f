# A view with `'name'::regclass` broke at a rename, and then read another object

**Found by** the `schemas` tester, a model.

**How it showed.** After a rename the view gave `42P01`. Once a new table took the name, it showed that table's counter and columns.

**Cause.** The name is looked up when the view is read, and was not among its sources.

**Fix.** A statement that frees a name binds the views that may have it (`ddl/classes.rs`). After a rename it stores the new name in
`View::renamed`, and a drop needs `CASCADE`. Doing this at the change covers the views that are already stored. Storing the OID would not
do: an index's changes at `TRUNCATE`, and a sequence's at a restart.

**Test.** `crates/write/tests/scripts/view-uses.test`.

**Cost.** `has_table_privilege('t', ...)` takes a `regclass` here, so it follows too; in PostgreSQL it goes by today's name.
