# W33: a dump's `--dry-run` said that it had checked rows

**Found by** the `user` tester, a model.

**How it showed.** It said "checked 2 rows" of a dump whose real run stopped at one of them.

**Cause.** The message of CSV files was used for dumps, whose rows a dry run only counts.

**Fix.** It says what it checked, and that the values were not.

**Not taken.** Checking the values, which needs the tables, and so the schema and every part in transactions that are rolled back.

**Cost.** None.

**Tests.** `a_dry_run_does_not_claim_to_have_checked_the_rows_of_a_dump` in `crates/cli/tests/cluster/output.rs`.
