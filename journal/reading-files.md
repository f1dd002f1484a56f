# Reading a file by rules

0.4.0 loaded three files wrongly with exit 0: `1,200` as two values, `30.000` as 30000 beside a list `"70,75"`, and a first row
of text as the header. Each reading had been added for a file that was harmless. Nothing compared `import` with another reader.

Now a seeded test does: 20,000 files, three options each, against the decoder of `COPY`. A file's twin differs only by an entry in a
table of the manual's promises. `import` must refuse or agree, and under each option it must read two thirds of what `COPY` does.
Its first four failures were all in the test's own model: a row of only separators, a lone row under `--columns`, and line endings twice.

## Quotes

The two readers differed in three ways.

| Difference | Options | Chosen |
|---|---|---|
| `5" x 7"`, not quoted. `COPY` pairs the marks, even across rows, and drops them | Doing the same merges rows in silence. Keeping them is a second meaning | Refuse a file with two such marks. One alone has no partner, and `COPY` refuses it. `--quotes outer` keeps them |
| `"NA"` under `--null NA` was NULL | R writes Namibia so, beside a bare `NA` | Text, as for `COPY` |
| `""` was NULL if the header was quoted | R means empty text. A writer that quotes everything means NULL | Text if some NULL has no quotes. Otherwise refused, until `--quotes csv` or `all` |

The last costs a flag for files with every field quoted, which 0.4.0 read as most people would want. Either default is wrong in silence for someone.

## The rest

- **Width.** RxNorm's files end each row with a bar, so at first rows only had to agree with each other. But a file in which every row has the same slip,
  and an empty last column, has the same bytes. The second try refused those with a separator as people write one in a value (`1,200`, `Lee, Jr`), and still
  misread `12,50` and `Lee,Ann`. No list can be whole. Now a row wider than the header is refused, and `--trailing-separators N` says how rows end.
  It takes a number, since a bare flag would let the same slip through in a file that does end its rows so. It costs such files one option,
  which the refusal names. It is no part of a load's digest, so one that 0.4.0 stopped goes on with it.
  That refused RxNorm's own files, which 0.4.0 read with `--columns` alone. So their format is named: no header, no escapes, and a bar after each field.
  The price is one malformed file that has the same bytes: bars, no header, and in every row one bare bar in a value and an empty last column.
- **Guessed types.** Taking away the guessed column's vote was not enough: `"12,5",1.234` would have gone from 1234 to 1.234 in silence.
  So a guess can still cast doubt. Under `--create` a table that exists counts as guessed, or a rerun would read the file otherwise than the run that made it.
- **Far years** are read only where a date is expected, since `123-04-05` is more likely a part's number. `2024010112` stays refused, though SQL reads it as the year 202401.
- **Resuming.** A part's digest covers each field as read, and each column's mark. So a load that 0.4.0 stopped is refused if its loaded
  rows would now read otherwise, and an option gives the old reading: `files/stopped_load_keeps_its_reading`.

About 75 ways of saving each sample file, into new tables and old, gave 300 runs. None was misread. Three ordinary forms are refused by name:
every field quoted, an extra column, and rows of only separators that could be NULLs.
