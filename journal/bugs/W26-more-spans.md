# W26: more spans of hours were read as offsets

**Found by** the `imports` tester, a model.

**How it showed.** With `--create`, `8:00-9:00`, `08:00:00-12:00:00` and `9:00 AM-11:00` after a date were saved as instants.

**Cause.** W45's fix listed four shapes.

**Fix.** Any time without `T` may start a span, if a minus and something as precise follow it. `08:00:00-05:00`, as programs write an instant, is still one.

**Cost.** A new column of only such values needs `--type`.

**Tests.** `codes_prove_no_decimal_mark_and_a_span_of_hours_is_no_offset` in `crates/files/src/import/tests.rs`.
