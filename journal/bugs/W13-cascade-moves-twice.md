# A cascade gave one patient's dispensings to another, or reported a false violation

**Found by** the `answers` tester and the `sql` tester, both models (answers-3, sql-10).

**How it showed.** After `UPDATE patient SET id = id + 1`, a dispensing that referred both to its patient and to its prescription
belonged to the next patient. Two tables that referred to each other ran until the timeout. A composite key that two cascades changed
gave `23503` for a pair that existed only between them.

**Cause.** Each cascade was written before the next looked for its children, so a row that had moved was taken for the child of
whoever had had its new key.

**Fix.** `dml/cascade.rs` works out every cascade from the state before the statement, and then writes each row once. Only the columns
of a key that changed are passed on, and a column of a row takes at most one value, which bounds the work. A second, different value
gets `27000`. Deletes are followed to their end before any change is.

While there: a child column with fewer decimals rounded its parent's new key, and so pointed at no parent or at another. That gets `23503`.

**Test.** `crates/write/tests/scripts/cascades.test`.

**Cost.** The children's keys and new values are kept until the plan is whole, and each child is read twice. A statement on a table
that both has and is named by a foreign key keeps a second copy of the rows that it updates. Not timed.
