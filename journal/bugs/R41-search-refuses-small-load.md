# R41: `import`'s search of the table failed a small load

**Found by** the `imports2` tester, a model.

**How it showed.** Fifty rows for a table of a million got `57014` under a `statement_timeout` of 300 ms. The fix of W102 caused it.

**Cause.** The search for the file's rows reads up to a million of the table's.

**Fix.** After a timeout it searches a tenth as many. The manual now says that the search is a recorded read.

**Cost.** Under a short timeout, fewer rows that no note knows of are found.

**Tests.** `files/search_refuses_small_load`.
