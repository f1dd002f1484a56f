# R28: a view over `diff()` was refused once an old name was used again

**Found by** the `ledger3` tester, a model.

**How it showed.** After a rename and a new table or column of the old name, the view got `55000` for every later span.

**Cause.** The span's ends were compared with the names of the day that the view was written.

**Fix.** An end passes if it agrees with the view's names or with today's. Skipping the test would let a view diff a span in which its name was another table's.

**Tests.** The script `view_diff_refused`.

**Cost.** None known.
