# W26: the rest of a skipped row with an undoubled quote was loaded

**Found by** the `imports` tester, a model.

**How it showed.** `--skip-lines 3` loaded the second line of that row's address as a row.

**Cause.** A line that starts no well-formed record was skipped alone.

**Fix.** After such a line, the next unquoted field that ends in a quote may close it. All lines up to there must be skipped, or the file is refused.
Counting the line's quotes would miss `"The 5" house`.

**Cost.** Where that later quote is an inch mark, the first line must be corrected and not skipped. [R23](R23-skipped-line-swallows-file.md) narrows that.

**Tests.** `a_row_of_several_lines_is_skipped_whole_or_not_at_all` in `crates/files/src/import/tests.rs`.
