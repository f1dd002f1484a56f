# W37: after another's `ADD COLUMN`, `COMMIT` still saved a dose of 5 as 900

**Found by** the `commits` tester, a model.

**How it showed.** An outer column's name in a subquery came to mean a new column of the inner table.

**Cause.** The binding checked only that old columns were kept. I had thought a new one harmless.

**Fix.** It compares the columns that the binder resolved. That also replaces the rule that any column lost by a table which it reads fails a write.

**Test.** `crates/session/tests/session/reruns.rs`.

**Cost.** None.
