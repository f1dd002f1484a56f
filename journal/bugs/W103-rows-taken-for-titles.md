# W103: two more kinds of row were passed over as titles

**Found by** the `operator4` tester, a model.

**How it showed.** A row above a line of separators and the header was left out. A column of addresses with commas lost its header, and its first value became two names.

**Cause.** The evidence for a title was too weak. A line of separators may be a row of NULLs, and a lone word may be a column's name.

**Fix.** Above such a line, a row that fills every column as the data does is refused. So is a lone field right above a new table's header, if each of that header's commas has a space after it.

**What is left.** Such a column with no space after its commas cannot be told from a title and a header. It is loaded so, with a note.

**Cost.** A title of either kind needs `--header-line`.

**Tests.** `rows_above_the_header_are_not_passed_over` in `crates/files/src/import/tests.rs`, and the script `import_still_guesses`.
