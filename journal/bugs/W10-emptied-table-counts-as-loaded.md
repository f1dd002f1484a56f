# W10: "already loaded" for rows that had gone

**Found by** the `user` tester, a model.

**How it showed.** After `TRUNCATE`, the second of two files was "already loaded". So was any file for a role that may only insert, and a dump
whose tables had been emptied or dropped.

**Cause.** "Was emptied" was tested as "is empty now", which needs `SELECT`. Dumps made no test.

**Fix.** `daybook.request_rows(id, table)` reads the table's history: a row of that request is left, or the table has been empty since, or
neither is known. Only the first counts as loaded. The second loads a file of one part again, if the table is still empty (W58). All else exits with 1 and names `--again`.

**Not taken.** Storing the position of the last `TRUNCATE`. It would miss `DELETE`, and all that 0.3.0 emptied.

**Cost.** A repeated import scans history until it meets one of its rows, and all of the table's if none is left. Once every row of the first
part has been updated and those versions are past the horizon, a repeat exits with 1 where it said "already loaded".

**Tests.** `a_file_whose_rows_have_gone_is_never_called_loaded` in `crates/cli/tests/cluster/imports.rs`, and the scripts
`import_skips_after_truncate` and `dump_rows_twice`.
