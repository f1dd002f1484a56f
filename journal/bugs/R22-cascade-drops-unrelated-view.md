# A name given as text to `has_table_privilege` or `pg_get_viewdef` tied a view to its object

**Found by** the `second` tester, a model. The tracking of `regclass` constants (W21) caused it, and no release had it.

**How it showed.** `DROP TABLE t` failed with `2BP01` for a view of `has_table_privilege('t', 'SELECT')`, and `CASCADE` dropped the view.

**Cause.** Both functions take a `regclass` here, so a bare literal became a tracked constant. PostgreSQL has forms of them that take text.

**Fix.** Their bare literal is text, and is looked up at each read. `'t'::regclass` is still tracked.

**Test.** The end of `crates/write/tests/scripts/view-uses.test`.

**Cost.** None.
