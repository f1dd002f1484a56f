# A saved value could never be read, changed or deleted

**Found by** the `sql` tester and the `stress` tester, both models (sql-4, stress-1).

**How it showed.** `json_agg` of two million digits, `json_build_array` around 200 levels, or a long `ARRAY(SELECT ...)` was saved.
Every later read or delete of the row got `54000`.

**Cause.** Reading a cell went through the parser of clients' input, with its limits. The functions that build such values did not apply them.

**Fix.** Cells have readers of their own (`binary::parse_stored`, `Json::parse_stored`), bounded only by the statement's memory and
a depth that no release could have passed. That rescues the rows already saved. `Value::check_limits` refuses a newly assigned value
that input would refuse, so that a dump can be loaded again. It is called where a value is assigned, and not in `cell::put`, which also
encodes the old values of a row that is updated or deleted.

**Tests.** `crates/write/tests/scripts/large-values.test`, and `oversize_values_*` in `crates/cli/tests/cluster/mended.rs`.

**Cost.** A `json` value is parsed once more when it is assigned, and no longer when it is read. Not timed.
