# A role read a record under another key, and was not listed

**Found by** the `audit` and `leads` testers, both models (audit-13, leads-9).

**How it showed.** It moved the record to a spare key, read it there and moved it back. Or it corrected a key with `RETURNING *`.

**Cause.** A committed `UPDATE` was no read, and was judged by its `WHERE` alone.

**Fix.** A write that really moves a key is recorded, and counts for the key that it assigns as well. One that moves keys through a cascade is `possible` for all.
Asking only whether a key column is assigned would have recorded every save of a mapper that writes all columns.

**Test.** `crates/session/tests/session/shown.rs`, and the scripts `read_log/readers_miss_changed_key` and `read_log/reader_hidden_by_key_change`.

**Cost.** Such a write's answer waits for its record.
