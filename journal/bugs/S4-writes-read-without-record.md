# Writes showed what a record held, and left no record of a read

**Found by** the `access` tester, a model (access-6).

**How it showed.** An upsert's count, `UPDATE ... SET n = 1FROM rx`, a subquery in `CALL`, a count after a rename, and an error padded past 16 KiB each told of a row. `readers()` listed nobody.

**Cause.** Whether a write was a read was guessed from its words, by another lexer than the parser's, and from its command tag.

**Fix.** The bound plan says whether it reads other relations, and whether its count depends on stored rows (`session/src/witness/writes.rs`). A count remembers whether its
transaction had changed the schema. A failed write is recorded whole if its refusal would not name its tables.

The design had each record carry its relations' ids. That was not built: stored records must be judged by their text anyway, and one way to judge
leaves one to test.

**Test.** `whoever_was_shown_a_marked_value_is_listed` in `crates/session/tests/session/shown.rs` crosses each way to see a value with each way to end, and then renames and replaces the table.
Also the script `read_log/read_without_record`.

**Cost.** An upsert inside `BEGIN` now waits for its record, as an `UPDATE` does, and is `possible` for every record of its table. A schema change or a plain `INSERT` that succeeds and is rolled back
still leaves no record, though it shows that a constraint holds or that a key is free.
