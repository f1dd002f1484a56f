# R23: `--create --type v=bpchar` made the table and then failed

**Found by** the `imports` tester, a model. No release had it.

**How it showed.** The import said that the table had been replaced while it ran.

**Cause.** The type prints as `character`, which in a definition means `character(1)`. The new check of a table's types saw the difference.

**Fix.** The statement says `bpchar`, or `bpchar[]`.

**Cost.** None.

**Tests.** `a_new_column_of_bpchar_takes_any_length` in `crates/cli/tests/cluster/imports.rs`.
