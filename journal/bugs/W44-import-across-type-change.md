# W44: `import` saved garbage after a column's type changed

**Found by** the `tools` tester, a model.

**How it showed.** A dose of 500 was saved as 2.47e-321, after a `BIGINT` column was replaced by a float between two parts.

**Cause.** The types were read once, and binary `COPY` does not name them.

**Fix.** Each part's transaction reads the table's id and columns, and stops if they are not the plan's. The client has seen that answer, so a
later change gives `40001`, and the next try sees it. The id also stops a load into a table that was replaced. Run again, the load goes on with the new types.

**Cost.** One query for each part, whose answer is stored in its entry.

**Tests.** `an_import_stops_if_its_table_changes_between_two_parts` in `crates/cli/tests/cluster/imports.rs`.
