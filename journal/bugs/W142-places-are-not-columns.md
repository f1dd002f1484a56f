# W142: values were compared by their place in the file

**Found by** the `imports6` tester, a model.

**How it showed.** A dump of a loaded file's rows loaded twice if the file left out a column, or the dump had another order. A file of credits was refused as a copy of one of debits, which W109's fix caused.

**Cause.** A value's hash was seeded by its place among the file's or the dump's own columns.

**Fix.** The seed is the column's place in the table. Only the server knows that, so a dump is sampled in a pass of its own (`import/dump/contents.rs`).
That alone would miss a dump after a migration that moves the columns, so a dump now notes a sample by names too, as a file does.

**Cost.** A dump is read once more, or twice more if it fills both tables that it makes and others. It holds two samples for each table. Its note has about a sixth fewer rows by place.

**What is left.** A copy is missed if its columns have been both renamed and moved since the load. Dropping a column moves those after it.

**Tests.** `a_dump_is_known_after_its_columns_have_moved` in `crates/cli/tests/cluster/import_copies.rs`, and the script `places_are_not_columns`.
