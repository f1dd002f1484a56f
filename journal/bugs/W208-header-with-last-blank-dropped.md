# W208: `import --create` drops a header whose last names are blank

**Found by** the `lastfix` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** It exits with 0, names the columns by the first row of data, and loses that row.

**Cause,** by reading. `header_with_blanks` takes any row that stops short of the last column for a title, and does not look above an empty line.

**Test.** `files/header_with_last_blank_dropped`, which is expected to fail.
