# A new foreign key took a stray index entry for a parent

**Found by** the `schemas` tester, a model.

**How it showed.** Over an index that 0.3.0 had corrupted, `ADD FOREIGN KEY` and `VALIDATE CONSTRAINT` passed rows with no parent.

**Cause.** Only writes of rows checked an entry against its row. Validation has its own lookups.

**Fix.** Both of them use `holders::is_stray`.

**Test.** `a_corrupted_index_decides_no_answer_and_no_write` in `crates/cli/tests/cluster/mended.rs`.

**Cost.** One more read for each distinct parent, where the key points at a unique index.
