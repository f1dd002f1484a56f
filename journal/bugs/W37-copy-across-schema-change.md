# W37: a `COPY` saved other values after its table was altered

**Found by** the `clients` tester, a model.

**How it showed.** After `DROP COLUMN` and `ADD COLUMN` each value moved one column along. After a change of type, a binary 60 was saved as 0.

**Cause.** The invitation kept only the number of columns. The data was decoded by the catalog of the run that committed.

**Fix.** The invitation keeps a `Binding` of the table and its columns. Every run compares it before it decodes, and gives `40001` if it differs.

**Test.** `a_copy_keeps_the_columns_that_it_invited` in `crates/session/tests/session/reruns.rs`, and the regression `copy_across_schema_change`.

**Cost.** Such a `COPY` must be sent again. Converting its values would be possible for a change of type alone, at the price of a second decoder.
