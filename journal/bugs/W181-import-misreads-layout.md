# W181: `import` split at the wrong separator, dropped rows or misread values, and exited with 0

**Found by** the `clients` tester, a model.

| How it showed | Cause | Fix |
|---|---|---|
| `1001<tab>Ruiz, Ana` was split at the comma, and a header with years at its codes' semicolons | A separator got a bonus if its first row looked like names | [One reading, or a refusal](../layouts.md) |
| The first of two joined files was dropped | A narrower row was never data, and the search stopped at an empty line | Every row above the header is judged, under each separator |
| `24-01-31` became 2031 beside `31/01/1980` | An order that was inferred counted as one that was given | Only a short year with the same marks shows where the year is |
| Rows of NULLs were dropped under `--columns`, `--create` or CR LF | Only one kind of file was thought to come from a database | Refused wherever the table would take such a row |
| `1.234E+05` and `{1.500}` were 1,000 times too large beside `12,5` | They followed the other column's mark | No thousands stand before an exponent, and arrays stand apart |
| `Total (1 row)`, `\.`, a header in other case or order, and a row of units loaded as data | The checks wanted exact text and several columns | Each is refused. `export` quotes a first field that is like a name, so its files still load |

**What failed.** My first test for "found only inside quotes" let a separator strike itself out. The generated files showed that at once.

**Cost.** More files need an option; [layouts.md](../layouts.md) lists them.

**Tests.** In `files/`: `headerless_file_split_at_comma`, `year_in_header_picks_other_separator`, `rows_above_later_header_dropped`, `other_column_settles_year_first_date` and `null_rows_passed_over`.
In `crates/files/src/import/tests`: `layouts.rs`, and the last three of `ambiguities.rs`. Each fails with 0.5.0's reader.

## What that fix missed

**Found by** the `filefix` tester, a model.

| How it showed | Cause | Fix |
|---|---|---|
| `1,250` loaded as 1250 beside `1.234E-05`. 0.5.0 refused it | The fix above made that point a decimal mark, which then counted as proof | A point before an exponent settles only its own column |
| Under `--create`, the header `,result` was dropped, and the first row named the columns | Any row of one word was a title | A title starts where the table does, and stops short of its last column |
| `ana,` and `cy,` were dropped above the header of a sorted file | The same | [Three signs](../layouts.md) tell such a row from a title |

The generated check had no exponents and no blank names, and excused every row of one word as a title's twin. It now has all three.

**Cost.** `1.5e3` no longer settles another column's `1.250`. A padded title needs `--header-line` if it shows two of the signs.

**Tests.** In `files/`: `exponent_settles_other_column`, `header_with_blank_name_dropped` and `sparse_rows_above_header_dropped`.
