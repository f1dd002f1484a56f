# W188: an index decided whether an `OR` failed

**Found by** the `sql` tester, a model.

**How it showed.** `WHERE (drug = 3 AND qty / days > 1) OR drug = 4` got `22012` for a row with no drug, until `drug` had an index.

**Cause.** The arms were made a list of keys even if they could fail. A scan goes on past a comparison that is NULL, and the list skipped that row.

**Fix.** Only an `OR` that cannot fail gives a list, as was already so for a lookup arm by arm.

**Cost.** One that can fail scans its table, unless another condition narrows it.

**Tests.** `queries/index_hides_error_in_or`.
