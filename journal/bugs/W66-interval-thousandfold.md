# W66: an interval, or an amount beside one, was imported a thousand times too large

**Found by** the `second` tester, a model. No release had it.

**How it showed.** `1,5;PT1.250S` saved 20 minutes 50 seconds, and `1,250;PT1.25S` saved the amount as 1250, with exit 0.

**Cause.** The fixes of W26 read an interval's numbers as any others. So its column followed, and voted on, the mark of the amounts, and a
"thousands mark" was dropped even from an ISO 8601 duration. But programs write durations with a point in any file.

**Fix.** In an ISO duration both marks are decimal, and prove nothing. Other intervals take their mark from `--decimal` or their own column,
and have no vote on other columns.

**Cost.** `1.250 seconds` needs `--decimal` if its column shows no mark and commas do not separate the fields. That option is for the whole file:
with `--decimal comma` it is 1250 seconds.

**Tests.** `an_iso_duration_has_no_thousands_mark` and `intervals_and_other_columns_settle_no_mark_for_each_other` in `crates/files/src/import/tests.rs`.
