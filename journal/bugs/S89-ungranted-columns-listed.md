# S89: `information_schema.columns` listed columns that were not granted

**Found by** the `access` tester, a model.

**How it showed.** A role with a grant on one column saw the names of all, so a tool that builds its query from that list got `42501`.

**Cause.** The view went by the table alone.

**Fix.** It asks for a privilege on each column, as PostgreSQL's does. In both, `pg_attribute` still has them all.

**Test.** `access/ungranted_columns_listed`.
