# R84: `import` refused ordinary dumps, and missed a bad label until it had loaded half

**Found by** the `clients` and `names` testers, which are models.

| Test, in `files/` | Cause | Fix |
|---|---|---|
| `dump_of_supported_schema_refused`, `dumped_spellings_mean_the_same` | PostgreSQL prints four forms otherwise than they are typed, and names `TRIGGER` for `ALL` less another | `parse/dumped.rs` spells them back. `TRIGGER` grants nothing, as there are no triggers |
| `owners_dump_with_forced_policy_never_ends` | The closing mark, an empty `COPY`, ran under the dump's `row_security = off` | A part with no rows turns it on |
| `second_dump_with_same_opening_refused` | A load was named by its first statement, which may be any dump's | If another dump has that name, it takes one that runs to the first statement that cannot be repeated. Old loads keep theirs |
| `schema_dump_called_dropped` | `42P06` was not among the codes for "exists" | It is |
| `import_does_not_check_enum`, `import_checks_enums_of_every_kind` | A column's type does not carry its labels | They are read from `pg_enum` |

**What failed.** My first respelling removed tokens from the middle, which is quadratic in a statement of a million. It now works at the end of a copy.

**Cost.** One more query for each file, and one copy of each parsed statement's tokens.

`dump_of_odd_sequence_refused` (K62) is still open.
