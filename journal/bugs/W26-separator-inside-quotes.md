# W26: a mark inside quoted lines was taken for the separator

**Found by** the `user` tester, a model.

**How it showed.** An export of 3 rows with HL7 messages loaded as 8 garbled rows.

**Cause.** The separator that made the most equal rows won. To `|`, each line inside a quoted field was a row.

**Fix.** If one separator gives equal rows with line breaks inside quotes, any that leaves more quotation marks astray ranks below it.

**Cost.** None known.

**Tests.** `separators_inside_quoted_lines_are_text` in `crates/files/src/import/tests.rs`, and the script `import_guesses_layout`.
