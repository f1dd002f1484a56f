# W110: A role that may only insert can load its own rows again

**Found by** the `imports2` tester, a model.

**How it showed.** With exit 0: an edited file after its table or a column was renamed, or an excerpt of a tenth.

**Cause.** Such a role cannot search the table. Its list of loads is under the table's name alone, and a sample of 64 rows misses a short excerpt.

**Fix.** The names under which a table took loads are noted under its id, and the list of each is read. A load's note has a second sample, of about 500 rows, whose hashes
leave out the columns' names. A load with `--again` was noted under its label alone, so that a later run with no label missed it. It is now in both lists.

**What failed.** A sample of 4,096 rows. A note travels in a setting, which may have 8,192 bytes, so every larger file was refused.

**What is left.** An excerpt of less than about a twentieth of a file of over 500 rows has too few rows in the sample. To know any excerpt takes a hash of every row in the log, or
a search of the table, which would show such a role what it may not read. A table that is renamed and then replaced by a copy, with no load between, loses its list.

**Cost.** A note has up to 8,000 bytes, and each import reads up to 100 for each name. One more entry for a table's first load under a name, and one for a load with `--again`.
The note has three more words, which 0.4.0 passes over.
Each row of a file is hashed a second time. A dry run of 600,000 rows of four columns took 2.4 and 4.1 s, against 1.3 and 1.9 s before, in a debug build on a busy machine.

**Tests.** `an_excerpt_or_a_half_edited_copy_is_refused_under_any_names` in `crates/cli/tests/cluster/import_copies.rs`, and the script `loader_copies_load_twice`.
