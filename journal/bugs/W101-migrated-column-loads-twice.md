# W101: A stopped load repeated after a migration that retyped or renamed a column

**Found by** the `imports2` tester, a model.

**How it showed.** A load stopped after 30 of 100 rows. The table was replaced by a copy in which a `date` was a `timestamp`. The same command then exited with 0, and left 130 rows.

**Cause.** Only the sample of rows outlasts a migration, and its hashes take in the columns' names and each type's text.

**Fix.** The note also has a digest of the file. The same file, for another table of that name, needs `--again`.

**What is left.** A file that is corrected as well is not recognised.

**Cost.** None.

**Tests.** `files/migrated_column_loads_twice`.
