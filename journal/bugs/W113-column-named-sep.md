# W113: an export whose only column is named `sep=;` did not import

**Found by** the `operator3` tester, a model.

**How it showed.** The file was refused, since its first value was taken for the header.

**Cause.** A first line `"sep=;"` was always Excel's way to name the separator.

**Fix.** It is the header if it is quoted, and is the name of the table's only column.

**Cost.** None. For a new table it still names the separator, and `--header-line 1` says otherwise.

**Tests.** `a_lone_column_named_like_the_line_for_the_separator_is_a_column` in `crates/files/src/import/tests.rs`.
