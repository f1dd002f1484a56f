# R111: a report on a large view fails on a row that the view leaves out

**Found by** the `planfix3` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** A view casts numeric results, and leaves out over a million of text.

**Cause,** by reading. Not traced. W188's fix bounds how many doubtful rows it keeps.

**Test.** `queries/large_view_fails_on_hidden_row`, which is expected to fail.
