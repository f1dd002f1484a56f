# W58: a file whose rows had been put back was loaded again

**Found by** the `imports` tester, a model.

**How it showed.** After a `DELETE` was undone, or a reload with `--again`, the first command loaded every row a second time and exited with 0. W10's fix brought this in.

**Cause.** "The table has been empty since" was taken for "the rows are not there".

**Fix.** `daybook.request_rows` tells `empty` from `refilled`. Only an empty table is loaded unasked. The refusal says to look for the rows before adding `--again`.

**Not taken.** Loading if all rows come from other files' imports. A merged or resaved file would defeat it.

**Cost.** After a `TRUNCATE`, the second of two files that were loaded before needs `--again`. `a_file_whose_rows_have_gone_is_never_called_loaded` now expects that.

**Tests.** `a_file_whose_rows_were_put_back_is_not_loaded_again`, and the step `PutBack` in the check of every order, in `crates/cli/tests/cluster/imports.rs`.
