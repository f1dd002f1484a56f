# W23: a repeated JDBC batch with generated keys was still written twice

**Found by** the `commits` tester, a model.

**How it showed.** 20 rows and their repeat left 39.

**Cause.** The driver then commits each row, and the guard was only for a repeat of several statements.

**Fix.** After a repeat of one prepared statement, the same statement with no id gets `55000`. Any other write ends that.

**Test.** `so_is_the_rest_of_a_batch_that_commits_row_by_row` in `crates/session/tests/session/repeats.rs`.

**Cost.** A program that means such a write must first set or reset the id.
