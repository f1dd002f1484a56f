# W107: `--dry-run` said that it had checked a dump's statements, and tried none

**Found by** the `operator4` tester, a model.

**Cause.** It rehearsed only if no part of the dump had been loaded.

**Fix.** It tries those that are left. While rows are still to come, a foreign key that only lacks rows is excused.

**Cost.** None.

**Tests.** `a_dry_run_tries_what_is_left_of_a_dump_and_every_row_is_counted` in `crates/cli/tests/cluster/imports.rs`, and the script `dry_run_skips_rest`.
