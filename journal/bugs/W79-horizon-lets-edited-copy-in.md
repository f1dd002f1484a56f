# W79: a grown file's old rows loaded twice once the horizon had passed an update of them

**Found by** the `operator3` tester, a model.

**How it showed.** With one more line, the file loaded whole again, with exit 0.

**Cause.** `daybook.request_rows` said `unknown` both for rows that were deleted and for rows whose first versions had expired. The test for an edited copy took that for absence.

**Fix.** It says `expired` for the second, and the copy is refused.

**Cost.** Past the horizon, any updated row of the table keeps such a copy out without `--again`.

**Tests.** The script `horizon_lets_edited_copy_in`.
