# A rule in place of scores, for a file's layout

0.5.0 gave each separator points, and took the best. A wrong one could win by a bonus, and nothing said so. Now a file has *readings*, and loads only if one is left.

A reading is a separator and a header under which the rows of data have the header's number of fields, above one. Readings are struck out in this order:

1. Those whose header lacks the table's names, if one has them.
2. One whose separator is found only inside another's quoted fields.
3. One that passes over a row which another reads. It stays if an empty line is above its header, or if the other's header is a phrase such as `Refills, March`.

## Where this differs from the first design

- **A damaged reading counts.** If only perfect readings did, one bad row under the true separator would hand `1001;Ruiz, Ana` to the comma. So a reading that fits half the rows stays as a rival,
  and so do tabs in every row. It can only cause a refusal.
- **Names come before the rows passed over.** Otherwise `Prices, March` above `n;price, EUR` is a header of two columns.
- **Some rows as wide as the data are titles,** since a spreadsheet pads every row. One is passed over if it has one field of words, starts with a label such as `Exported:`,
  fills at most half the columns with values unlike theirs, or is above an empty line and is a phrase or a few words.
- **A padded title is also a row of one word and NULLs.** It is refused on two of three signs: no gap below it, another like it, a row of data with the same NULLs.
  Asking only that each column have a NULL somewhere refused ordinary files.
- **A header may have blank names.** Unless the table's names show the header, a row right above it is no title if it starts late or reaches the last column.

## The check

`tests/layouts.rs` writes 20,000 random tables with each separator, line end and way of quoting, with a title, blank names, no header, or a second file joined on. Each must load exactly or be refused.
About 6,000 ordinary ones must load, and so must each single file once the options describe it. 0.5.0's reader failed 2,143 times. The rule's first form failed too: it took a title for the header of two columns of text,
and split one column of `red;blue` below its name.

The check leaves out files that have the very bytes of an ordinary file with other rows. No rule can tell these apart:

- Under `--create`, a first row of words with no header, or a title right above one column of text.
- Rows above a later header that each have one field of words and at most one of the three signs, or one row of a few words above an empty line. They are a title, and a note says that it was passed over.
- Under `--create`, one column whose first value is NULL and whose others all hold a separator.

## Cost

Of 150 ways to save the two sample files, loaded with `--create`, two changed: rows of only separators now need `--empty-rows`, unless there is a `--key`.
`Exported,2024-03-01` above two columns needs `--header-line`, as do two such lines above any table.
