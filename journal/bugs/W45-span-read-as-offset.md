# W45: a span of hours was read as an offset

**Found by** the `tools` tester, a model.

**How it showed.** `2024-01-31 14:00-16:00` made a `TIMESTAMPTZ` column, and was saved as 06:00 on the next day.

**Cause.** Any offset up to 25 hours was accepted.

**Fix.** An offset must be from -12:00 to +14:00, or under 16 hours before 1912, for local mean times. That leaves `08:00-12:00`, for which a note
was proposed. A note would still save a wrong value, so a new column is refused if all of its offsets have that shape.

**Cost.** A new column of instants like `2024-01-31 14:05-05:00`, with no seconds and no `T`, needs `--type`.

**Tests.** `codes_prove_no_decimal_mark_and_a_span_of_hours_is_no_offset` in `crates/files/src/import/tests.rs`.
