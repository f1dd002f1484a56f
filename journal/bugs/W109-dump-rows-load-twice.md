# W109: A dump of data alone can load twice

**Found by** the `imports2` tester, a model.

**How it showed.** With exit 0, in tables with no key: one small table dumped again after a larger dump; `--rows-per-insert` with the first row gone; `COPY` and then `--inserts`; an edited dump after a migration.

**Cause.** A dump has one sample for all its tables. It hashes statements and not rows, and is listed under the table's id.

**Fix.** A dump notes a sample for each table, in the list that files use (`import/loads.rs`). It hashes each row's values as texts, by their place in the table's
order, so `COPY`, `INSERT` and CSV give the same hashes. A dump is checked as a file is, for each table that it fills and does not make. The samples that 0.4.0 noted are still compared.

**Not taken.** A hash that ignores the columns' order. It takes a file of reversals, with `from` and `to` swapped, for a copy.

**What is left.** A dump's rows are not sought in the table itself, so another role's load of them is not seen. Nor are rows known that have a value more or less. [W142](W142-places-are-not-columns.md) and [W145](W145-dump-in-local-time.md) mend other gaps.

**Cost.** A dump's rows are split into values while it is checked, and up to 16,384 hashes are held for each table. Each table gets two more entries with no rows, and the dump one fewer.

**Tests.** `rows_are_known_from_a_file_to_a_dump_and_after_again` in `crates/cli/tests/cluster/import_copies.rs`, and the script `dump_rows_load_twice`.
