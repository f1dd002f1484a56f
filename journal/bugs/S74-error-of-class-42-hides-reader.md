# S74: three errors quote a record, and `readers()` lists nobody

**Found by** the `trailfix2` tester, a model, as the rest of [S66](S66-fetch-error-hides-reader.md). **It is open.**

**How it shows.** A query for patient 8 fails in an outer join's `ON`, and quotes a row of patient 7. The error is `42703` or `42601`, or comes from a receipt inside a view. Today's plans meet that row only in a `FULL JOIN`, where the script shows the second.

**Cause.** The read's record is cleared by its `WHERE`. The refusal's code passes for one of binding, or its text does not show the receipt.

**Weighed.** Counting those codes would list everyone who misspells a column. The record must say that the query had begun to run, as a write's does. That was not built.

**Test.** `read_log/quoting_error_still_hides_reader`.
