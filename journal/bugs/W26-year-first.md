# W26: `24-01-31` became 24 January 2031

**Found by** the `user` tester, a model.

**Cause.** With `--years-from`, the 24 "proved" that the day comes first. Nothing considered that the year might.

**Fix.** A date that could have its year first proves no order. It is refused unless `--dates` or another value gives one.

**Cost.** A file whose dates are all like `31/01/24` now needs `--dates dmy`.

**Tests.** `no_type_loses_or_guesses_part_of_a_value` in `crates/files/src/import/tests.rs`, and the script `import_misreads_values`.
