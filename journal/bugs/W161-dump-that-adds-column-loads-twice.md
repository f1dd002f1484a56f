# W161: a near copy of a dump that adds a column loaded again

**Found by** the `imports7` tester, a model.

**How it showed.** An edited dump added a column and filled it. A near copy then exited with 0, and its rows were there twice.

**Cause.** Its rows were sampled by the columns from before its schema ran, and never again.

**Fix.** A table is read again if its columns have changed.

**Cost.** One more pass over such a dump.

**Tests.** `files/dump_that_adds_column_loads_twice`.
