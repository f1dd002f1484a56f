# W103: `24-Jan-31` was read with the day first, unasked

**Found by** the `operator4` tester, a model.

**Cause.** The question whether the year could be first was put only for a month in digits.

**Fix.** It is put for a named month too, unless the two numbers are the same.

**Cost.** `31-Jan-24` needs `--dates dmy` beside `--years-from`.

**Tests.** `no_type_loses_or_guesses_part_of_a_value` in `crates/files/src/import/tests.rs`, and the script `import_still_guesses`.
