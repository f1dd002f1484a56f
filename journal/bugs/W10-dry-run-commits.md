# W10: a dump's `--dry-run` dropped a live table

**Found by** the `operator` tester, a model.

**How it showed.** A script of `pg_restore --single-transaction --clean` committed inside the rehearsal, which then said "nothing was written".

**Cause.** A file's text went to the server as simple queries, so it could hold `COMMIT`, or anything after a `SET` on the same line.

**Fix.** Each statement goes alone by the extended protocol, in which the server refuses a second. So its first word tells what it is.
`BEGIN;` and `COMMIT;` are passed over. Other words that control a transaction, a statement that starts with no word, and settings of
`daybook.*` are refused. A dry run now also compares the parts that an earlier run loaded.

**Cost.** A dump that was edited to have two statements on a line is refused.

**Tests.** `no_text_in_a_dump_ends_the_imports_transaction` in `crates/cli/tests/cluster/imports.rs`, and the script `dry_run_drops_table`.
