# W37: `COMMIT` did other work than had been answered

**Found by** the `leads` and `races` testers, models.

**How it showed.** `INSERT INTO dose VALUES (1, 900, 5)` was answered, another session dropped a column, and the commit saved 900 as the
morning dose. `DROP TABLE IF EXISTS` said "skipping", and its commit dropped a table that had been made since.

**Cause.** A second run binds the text afresh, and counted as the same if its tag and rows were.

**Fix.** Each write keeps a `Binding` (`transaction/binding.rs`): its target and the columns that it gives, the relations that it reads,
the relations, columns, indexes, grants and roles that it changed, and its notices. Once it has been answered, a run with another gets
`40001`. Objects are taken from the catalog as it had committed, so the transaction's own tables may get other ids.

**Test.** `crates/session/tests/session/reruns.rs`, with changes that must fail a write and changes that must not. Regressions:
`insert_moves_columns`, `rerun_ignores_notices`.

**Cost.** A write also gets `40001` if an unused column of one of its tables is retyped.

**Rejected.** Comparing whole definitions: any `ADD COLUMN`, or the drop of an unused column, would fail every open writer of that table.
