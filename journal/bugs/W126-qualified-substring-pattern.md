# W126: `pg_catalog.substring` with two untyped arguments took them for numbers

**Found by** the `values2` tester, a model.

**How it showed.** `pg_catalog.substring('abc', '1', '2')` gave `ab`, and PostgreSQL gives NULL.

**Cause.** The refusal of that form stood in the code for the keyword, which a qualified name does not reach.

**Fix.** It stands where every call is bound.

**Cost.** None known.

**Tests.** `queries/qualified_substring_pattern`.
