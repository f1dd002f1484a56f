# W58: an edited copy of a loaded file was loaded beside it

**Found by** the fixer of W10, a model, who left it open.

**How it showed.** With one row corrected or added after a whole load, all the other rows were loaded again, with exit 0.

**Cause.** The copy shared no name with the first file.

**Fix.** A load notes its first two rows and its last two. A new file that starts or ends with such a pair is refused while that load's rows are there.
In a file of four rows or more, any one edit leaves a pair.

**Not taken.** Single rows, which unrelated files share too often.

**What is left.** A copy that is edited at both ends is a new file. So is a dump of data alone whose first row is edited after a
whole load, and an edited copy of a file that 0.3.0 loaded as one part.

**Cost.** Up to two more entries with no rows for each file. A file that really repeats such a pair needs `--again`.

**Tests.** `an_edited_copy_of_a_loaded_file_is_refused_while_its_rows_are_there` in `crates/cli/tests/cluster/imports.rs`. The check of every order
there no longer leaves out a first row that is edited after a whole load.
