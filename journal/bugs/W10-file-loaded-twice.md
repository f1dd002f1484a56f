# W10: the same file was loaded twice

**Found by** the `user` tester, a model, and with `--skip-lines` by the `tools` tester, a model.

**How it showed.** After a column was widened or renamed, or with other `--part-rows`, `--encoding` or `--skip-lines`, a file was loaded again.

**Cause.** A file had one name, made from its converted values or from its first decoded row. Options and the table changed both.

**Fix.** A file has several names (`import/series.rs`): its bytes, the old name, and for a load in parts its first and last rows in a form
that no encoding changes. The parts keep the old name, so 0.3.0's loads are found. A request with no rows under each other name points there.
The two ends count only while the load is unfinished, since unrelated files may share one. A receipt also has a digest of the fields as
written, so a load goes on after a change of type. A file that has become shorter than what was loaded is refused.

**Not taken.** Naming a file by its first raw line: files with the same title or line of units would all be refused. Refusing every
new file while a load is unfinished: large files are loaded side by side.

**What is left.** A stopped file whose first and last rows have both been changed is a new file. For an edited one after a whole load, see W58.
Loads by 0.3.0 have only their old name.

**Cost.** One more pass to hash the file, and one entry before a file of one part, or three before a larger one.

**Tests.** In `crates/cli/tests/cluster/imports.rs`, `a_loaded_file_is_known_under_any_options_and_columns`, and
`a_stopped_import_ends_with_the_files_rows_once_or_fails`, which takes each pair of nine steps in both orders. The script `import_same_file_twice`.
