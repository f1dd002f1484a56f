# W26: one column of intervals had two decimal marks

**Found by** the `imports` tester, a model.

**How it showed.** Below `2,5 days`, `1.250 days` was saved as 1 day 6 hours. 0.3.0 refused the file.

**Cause.** Intervals were left out of the survey, so each number settled its own mark.

**Fix.** Their numbers are surveyed as a numeric column's are, in arrays too. That went too far: see [W66](W66-interval-thousandfold.md).

**Cost.** None.

**Tests.** `the_intervals_of_a_column_have_one_decimal_mark` in `crates/files/src/import/tests.rs`.
