# W208: `import --create` dropped a header whose last names were blank

**Found by** the `lastfix` tester, a model.

**How it showed.** Under `patient,result,,`, the first row of data named the columns, and the command exited with 0.

**Cause.** [W181](W181-import-misreads-layout.md)'s fix took any row for a title that starts where the table does and stops short. Such a header does both. Rows above an empty line were not judged at all.

**Fix.** The burden is turned round. Every row above that is as wide as the table may be the header, until the row below is shown to be no data: by an empty line, or by a word above nothing but values in each of several columns.

**What failed.** I first allowed only the empty line. That refused an ordinary sheet whose columns are grouped under a row of headings, which an older test requires to load.

**Cost.** For a new table, a padded title right above a header needs `--header-line` if fewer than two columns have numbers or dates.
A header with blank last names is still a title if it shows either sign. It then has the bytes of a titled sheet.

**Tests.** `files/header_with_last_blank_dropped`, and `a_header_with_any_blank_names_is_never_passed_over`.
The `opsfix2` tester, a model, found an indented title refused. One that shows both signs now passes wherever it stands: `files/indented_title_refused`.
