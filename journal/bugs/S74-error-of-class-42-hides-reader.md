# S74: three errors quoted a record, and `readers()` listed nobody

**Found by** the `trailfix2` tester, a model, as the rest of [S66](S66-fetch-error-hides-reader.md).

**How it showed.** A query for patient 8 failed in a `FULL JOIN`'s `ON`, and quoted a row of patient 7. The error was `42703` or `42601`, or came from a receipt inside a view.

**Cause.** The read's record is cleared by its `WHERE`. The refusal's code passes for one of binding.

**Fix.** A query that fails with such a code after it has begun to run is recorded again, as an unexplained read. Counting the codes themselves would have listed everyone who misspells a column.

**Cost.** That reader is `possible` for every record.

**Other codes.** `54000` is not counted, since every report that runs out of memory would be. `chr()` quoted a number with it, and no longer does.
Looking for others found `YD001`, from a receipt whose position is a row's number, in a query or a write. Where a statement on a table calls the session's functions or system tables, any error about an argument now counts.

**Tests.** `read_log/quoting_error_still_hides_reader` and `quoted_number_hides_reader`.
