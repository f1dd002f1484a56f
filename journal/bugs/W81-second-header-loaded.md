# W81: `import` loaded a second header that had a byte order mark

**Found by** the `operator3` tester, a model.

**How it showed.** Two of Excel's files, joined by `cat`, gave a row of the columns' names.

**Cause.** The mark made the first field differ from the name.

**Fix.** A row that starts with the mark, outside quotes, is refused, and `export` quotes such a value. The first fix also wanted a column's name after it. The `tools2` tester, a model, joined files with no header.

**Cost.** None.

**Tests.** The scripts `second_header_loaded` and `joined_file_keeps_mark`.
