# R115: a list of aliases needed a grant on each column

**Found by** the `clients3` tester, a model, from an older lead. 0.5.0 has it too.

**How it showed.** `SELECT a FROM rx r (a, b)` got `42501` from a role with a grant on the first column.

**Cause.** A view depends on every column that such a list covers, and a statement noted them too.

**Fix.** Only a definition does.

**Test.** `access/column_alias_needs_grant`.
