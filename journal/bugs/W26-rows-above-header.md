# W26: rows above the header were left out

**Found by** the `user` tester, a model.

**How it showed.** A file that was sorted with its header loaded 2 of its 5 rows, and exited with 0.

**Cause.** Whatever stood above a row of known names was taken for a title.

**Fix.** A row there that fills more than half of the columns is refused, unless an empty line parts it from the header. The test does not ask for
numbers or dates in it, since a table may have only text. So is an emptier row with two or more fields, if each is a number or date where its column has those, and text where it has text.
A row with one field cannot be told from a title, and is still passed over with a note.

**Cost.** Such a title needs `--header-line`.

**Tests.** `rows_above_the_header_are_not_passed_over` in `crates/files/src/import/tests.rs`, and the script `import_guesses_layout`.
