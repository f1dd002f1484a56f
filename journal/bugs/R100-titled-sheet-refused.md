# R100: a sheet with two lines of title is refused

**Found by** the `lastfix` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** It needs `--header-line`. 0.5.0 loaded it rightly, so W181's fix caused this. That fix stays, since the old rule dropped rows.

**Cause,** by reading. `sparse_row` takes the titles for possible data, even where `NOT NULL` columns rule that out.

**Test.** `files/titled_sheet_now_refused`, which is expected to fail.
