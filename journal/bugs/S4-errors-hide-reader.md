# Errors that quoted a record were still left out of `readers()`

**Found by** the `guard` tester, a model (guard-6).

**How it showed.** `convert_from('a', drug)` in an `UPDATE` quoted the value with `0A000`. A `COMMIT` quoted a deferred key of a table that its transaction had not named.

**Cause.** Whether an error can quote a row was judged by a list of codes, and a refusal with no statement was passed over.

**Fix.** Class `0A` may quote rows, which also holds for stored records. A change of rows that fails as it runs, with class `42`, `54` or `XX`, is recorded as a read, unless it lacked a privilege.
A foreign key's error at `COMMIT` or `SET CONSTRAINTS` is `possible` for every record. The test then showed that a commit with no `BEGIN` blames a statement that names only the parent,
so that leaves a read that is `possible` for every record too.

**Test.** `read_log/errors_hide_reader`, and two tests in `crates/session/tests/session/shown.rs`.

**Cost.** More `possible` rows: each unsupported statement for the tables that it names, and each failed deferred key for all.

A receipt of `readers()` that `ffdf4f4` made can fail its replay for that reason. Tried on real processes, it gets the note for receipts from before the corrections.
