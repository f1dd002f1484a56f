# S74: three errors quoted a record, and `readers()` listed nobody

**Found by** the `trailfix2` tester, a model, as the rest of [S66](S66-fetch-error-hides-reader.md).

**How it showed.** A query for patient 8 failed in a `FULL JOIN`'s `ON`, and quoted a row of patient 7. The error was `42703` or `42601`, or came from a receipt inside a view.

**Cause.** The read's record is cleared by its `WHERE`. The refusal's code passes for one of binding.

**Fix.** A query that fails with such a code after it has begun to run is recorded again, as an unexplained read. Counting the codes themselves would have listed everyone who misspells a column.

**Cost.** That reader is `possible` for every record.

**Left.** `54000` is not counted, since every report that runs out of memory would be. `chr()` can quote a number with it.

**Test.** `read_log/quoting_error_still_hides_reader`.
