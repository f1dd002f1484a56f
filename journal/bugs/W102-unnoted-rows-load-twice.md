# W102: a file that 0.3.0 had loaded was loaded again after a column was widened

**Found by** the `operator4` tester, a model, from leads of the `operator3` and `tools2` testers, models.

**How it showed.** Six rows became twelve, with exit 0. A copy that was sorted anew did the same.

**Cause.** 0.3.0 stored only a digest of the binary values. Another role's loads, or a role's from before it was made again, cannot be seen at all.

**Fix.** Before a new file is loaded into a table whose primary key it lacks, one query looks for 31 of its rows. If over half are there, as often as in the file, it is refused.

**Not taken.** Making the old digest with each earlier type. It would mend one of the two cases.

**What is left.** Such a load is not seen by a role that may not read the table, or past the table's first million rows. Without that bound, each import would scan billions of rows.

**Cost.** That query, which is a read of the table like any other. An import of 70 rows took 0.6 s beside a million rows and 0.2 s beside few, on a busy machine.

**Tests.** `rows_that_no_import_noted_are_found_in_the_table` in `crates/cli/tests/cluster/import_copies.rs`, and the script `old_load_repeats`.
