# R100: a sheet with two lines of title was refused

**Found by** the `lastfix` tester, a model.

**How it showed.** It needed `--header-line`. 0.5.0 loaded it rightly, so W181's fix caused this.

**Cause.** `sparse_row` took the titles for possible data, even where `NOT NULL` columns rule that out.

**Fix.** A row of one value is no data if it leaves such a column empty. Where the table would take the titles as rows, it is still refused.

**Cost.** None was seen.

**Test.** `files/titled_sheet_now_refused`.
