# W26: `import` misread floats, arrays, times and padded text

**Found by** the `user` tester, a model. The `tools` tester, a model, added years before 1 and after 9999.

**How it showed.** With `--decimal comma`, `1.250` was 1.25 in a float column. Arrays ignored `--dates` and `--time-zone`. A `TIME` lost its
offset, a blank `CHAR(n)` became NULL, and `20240-01-31 10:00` lost its time in a `DATE`.

**Cause.** A catch-all arm gave every newer type to SQL's own parser, and so did the arm for far years.

**Fix.** The match names every type. Floats, array elements and the numbers of an `INTERVAL`, which had the same fault, go through the file's
readers and count as evidence. A far year is checked as the same text in a near one.

**Cost.** Spellings that only SQL reads, such as `140500` for a `TIME`, are refused.

**Tests.** `every_type_follows_the_files_spelling` and `no_type_loses_or_guesses_part_of_a_value` in `crates/files/src/import/tests.rs`, and the
script `import_misreads_values`.
