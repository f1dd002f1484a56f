# W143: a settled load held back new files

**Found by** the `imports6` tester, a model.

**How it showed.** A new file was refused for a stopped load, after the table was emptied and an earlier file loaded again, or after the stopped file went into a new table that took the name. W111's fix caused it.

**Cause.** Only a new file's run closed a load whose rows had gone. A stopped load of another table that had the name held back every file.

**Fix.** A known file that is loaded afresh closes the stopped loads of an empty table too. A stopped load of another table is passed over if its file has rows in this one: the same bytes, or the same parts and more, as a resumed run would ask.

**Not taken.** Trusting that the new table was empty under its former name: the old rows can be copied in afterwards. Passing over the stops that the first builds of 0.4.0 noted: a settled one looks like any other.

**What is left.** One `--again` is still needed after such a stop, or if the new table got a dump, or a corrected file in other parts.

**Tests.** `a_stopped_load_is_settled_in_a_new_table_only_by_its_own_file` in `crates/cli/tests/cluster/import_copies.rs`, and the script `settled_load_refuses_new_file`.
