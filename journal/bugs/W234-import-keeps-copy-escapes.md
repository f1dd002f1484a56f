# W234: `import` saved the escapes of PostgreSQL's text format as text

**Found by** a tester, a model, from a public report on another CSV reader.

**Cause.** `import` took `\N` for NULL, and knew nothing else of that format. A line break became two characters, `BYTEA` grew and JSON changed, with exit 0.
The same kind had quieter members: that format's empty text became NULL, and both of COPY's formats lost the spaces around a value.

**Fix.** `--format copy-text` and `copy-csv` read them exactly, with the server's own code for escapes. Without `--format`, `copied.rs` reads the file in each of them first.
It stops if COPY could have written every row, would have meant other values, and left a sign.

| Option | Result |
|---|---|
| Decode any file whose escapes are all valid | Not built: it would damage `C:\temp\new` |
| Refuse only for an escape | Not enough: an export with empty text and no NULL has no backslash |
| Refuse whenever the readings differ | Not built: it would stop every file with a padded value |
| Also refuse for `\N`, or for the table's exact names with plain line feeds | Chosen. Of 136 rewritten forms of two sample files, 3 more are refused than by 0.6.0, and none is read differently |

**Wrong guesses.** I took a file's first carriage return as a sign of Windows. The generated check found one inside a quoted value, at its twelfth seed. It now goes by how the first row ends.
I also judged columns by the file's names, so a renamed number column passed for text and caused needless refusals.

**What the first fix missed,** as another tester, a model, found.

- It read the text format under the plain reading's separator, which for one column is a comma. So a quoted comma ruled COPY out, and an escape inside quotes passed for CSV. One column is now tried under a tab first.
  The cost is that `export`'s own `"C:\temp"`, in a file of one column, needs `--format plain`. Those are the very bytes that COPY writes for another value.
  The generated check seldom drew one column with balanced quotes, so `test_one_column` draws nothing else.
- With no header, a U+FEFF at the start of the first value was taken for a byte order mark. It is refused, since an editor may as well have added it. Reading that code showed that a first value `sep=;` was dropped too. It is now kept.

**What is left.** An export with no sign has the bytes of an ordinary file, so nothing can tell them apart. One example is `1,,x` from `COPY ... (DELIMITER ',')`. The manual lists the signs.

**Tests.** `tests/differential/test_exports.py` sends random rows through eleven forms of `COPY` and four of `pg_dump`. `formats.rs` has the rules one by one.
