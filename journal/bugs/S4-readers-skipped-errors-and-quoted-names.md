# `readers()` left out roles that saw a row in an error, or named its table as a string

**Found by** the `access` and `console` testers, both models (access-7, console-3).

**How it showed.** `UPDATE rx SET quantity = -1` was told "Failing row contains ...", and `SELECT * FROM 'rx'` got the rows. Neither was listed.

**Cause.** Refusals were passed over, and only words were taken for names.

**Fix.** A refusal whose code can quote a row is `possible` for the tables that it names (`evidence/src/read_log/refusals.rs`). It has no position, so every name counts that has ever led to the table.
A read that has a string for a relation's name, or that no longer parses, is `possible` for all. Both rules apply to stored records.

**Test.** `crates/session/tests/session/shown.rs`, and the script `read_log/readers_leaves_out`.

**Cost.** More `possible` rows: a duplicate key is listed for every record of its table. A query that fails as it runs is listed twice.
