# W45: a column of codes decided another's decimal mark

**Found by** the `tools` tester, a model.

**How it showed.** Beside the codes `345.1` and `345.10`, which became text, a dose of `1,250` was saved as 1250.

**Cause.** The marks were settled before any column was found to hold codes.

**Fix.** Columns of codes are found first, and give no evidence.

**Cost.** Such a file needs `--decimal`.

**Tests.** `codes_prove_no_decimal_mark_and_a_span_of_hours_is_no_offset` in `crates/files/src/import/tests.rs`.
