# A column was renamed to `current_role`, and its check stopped holding

**Found by** the `answers` tester, a model (answers-6).

**How it showed.** After the rename, the check tested the session's role, and `DELETE ... WHERE current_role <> ...` took every row.

**Cause.** Any word was accepted as a column's name, and was copied into checks as it was typed.

**Fix.** A word that stands for a value (`is_value_word`, which the binder uses too) is refused as a new column's name unless it is
quoted. Names written into a check are quoted when they need it, and a rename leaves such a bare word alone. PostgreSQL's other reserved
words are still accepted: they stand for no value, and 0.3.0 took them.

**Test.** "Checks follow renames" in `crates/write/tests/scripts/definitions.test`.

**Cost.** `CREATE TABLE t (user TEXT)` now needs quotes, as in PostgreSQL.
