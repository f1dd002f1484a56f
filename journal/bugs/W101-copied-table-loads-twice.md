# W101: a file loaded again into a copy of its table

**Found by** the `operator4` tester, a model, from a lead of the `tools` tester, a model.

**How it showed.** A migration replaced the table in mid-load. The run that `import` then advised loaded every earlier part again, with exit 0.

**Cause.** Every name of a file was made from the table's id.

**Fix.** W100's list is kept under the table's name. A file like one that went into an earlier table of that name is refused, unless an import has found the present table empty.
So dropping a table, making it again and loading the same files works as before.

**Not taken.** Going on in the copy. Nothing shows that it has all the rows.

**Cost.** A table that is made again, and given rows by other means before its first import, needs `--again` for its old files.

**Tests.** `a_table_that_was_copied_keeps_its_files_and_one_made_afresh_does_not` in `crates/cli/tests/cluster/import_copies.rs`, and the script `replaced_table_loads_twice`.
