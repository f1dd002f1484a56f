# W91: `ntile` was NULL for a whole partition if its first argument was

**Found by** the `clients4` tester, a model.

**How it showed.** PostgreSQL numbered the later rows.

**Cause.** The argument was read from the first row only.

**Fix.** The numbering starts at the first row that has one. The tiles' sizes still count the whole partition, as in PostgreSQL.

**Test.** `crates/query/tests/query/corpus.sql`, and the regression `ntile_after_null`.

**Cost.** A stored view or a receipt with such a call has another answer.
