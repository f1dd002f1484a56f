# H11: a parent could not be deleted beside writes to a large child table

**Found by** the `txn` tester, a model.

**How it showed.** `DELETE` of a parent with no children got `YD003` every time, while one client updated another column of one of two million unindexed children.

**Cause.** The search for children was a plain scan, which any write to the table undoes, and it ran too long to make others wait.

**Fix.** The scan is watched. It notices only a row that points at one of those parents, before or after. Cascades, `RESTRICT` and deferred checks share that search.

**Test.** `a_parent_that_goes_conflicts_only_with_writes_of_its_own_children` in `crates/write/tests/races/validate.rs`, and the regression `parent_delete_starves`.

**Cost.** The transaction keeps the parents' keys until it ends.
