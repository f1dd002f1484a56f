# W81: `import` loaded a second header that had a byte order mark

**Found by** the `operator3` tester, a model.

**How it showed.** Two of Excel's files, joined by `cat`, gave a row of the columns' names.

**Cause.** The mark made the first field differ from the name.

**Fix.** A row that starts with the mark and a column's name is refused as a second header.

**Cost.** None.

**Tests.** The script `second_header_loaded`.
