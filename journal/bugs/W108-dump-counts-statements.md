# W108: a dump's `INSERT` of several rows was reported as one

**Found by** the `operator4` tester, a model.

**Cause.** Statements were counted.

**Fix.** The rows in each are. The server's tags would not serve a dry run, or a part that an earlier run loaded.

**Cost.** None.

**Tests.** `a_dry_run_tries_what_is_left_of_a_dump_and_every_row_is_counted` in `crates/cli/tests/cluster/imports.rs`, and the script `dump_counts_statements`.
