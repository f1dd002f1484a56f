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

## The exact refusals

The manual gives each with an example. These are the conditions, as built for 0.5.0. [layouts.md](layouts.md) replaces those for separators, titles and empty rows.

| | Read without being told | Option |
|---|---|---|
| A row above the header that could be data: it fills most columns, or several as the data does | Refused, unless an empty line parts them. A line of only separators counts as one, except below a full row like the data | `--header-line` |
| A first row with a number, a date, a time, a UUID, `true`, `false` or `\N` | Refused, unless most of it names the table's columns | `--header-line` or `--columns` |
| A header with a name that is also a value of its column | Refused, unless it names several columns of a table that exists, and there is no `--create` | `--header-line` or `--columns` |
| No header, and a bar after each field of every row, as in RxNorm's files | Read so under `--columns`, unless there is only one row, or a backslash before a bar | |
| Other rows that end with more separators than the header does, or with any under `--columns` | Refused, since `1,12,50,` may be a split `12,50` and an empty last column | Quote such values. If every row just ends so, `--trailing-separators 1`, or as many as it has |
| `""` in a column of text, or `"n/a"` under `--null n/a` | Text, as for `COPY`. Refused if the first row has even its plain words in quotes, and no NULL is without them. `"n/a"` is refused in other columns | `--quotes csv` for values, or `all` for NULLs |
| Far years, in a date column | Every year that SQL has, in each of those spellings: `99991231` `31/01/12024` `March 15, 44 BC` | |

Three more layouts can be read two ways, and are refused until their option is given:

- **Quotes, where the separator is not a comma or semicolon** and no name in the header is quoted. Many programs write such
  files with no quoting. So a quoted field is refused if nothing in it needs the quotes, or if its lines could be whole rows.
- **A row of empty fields that may be a row of NULLs.** That is when the table exists, none of the file's columns is
  `NOT NULL`, and the file starts as a database writes CSV: a header with commas, no byte order mark, and LF.
- **A title right above a header whose commas have spaces after them,** for a new table. It may be one column of text, such as addresses.

Under `--create`, only `--type` declares a type. A guessed one settles nothing for another column, since `70,75` may be
a list of codes. Beside such a value `1.234` is refused in any file, and beside `12.50` the value itself is.

An `INTERVAL` column neither follows other columns nor settles their mark. In an ISO 8601 duration, such as `PT1.250S`,
a point or a comma is always the decimal mark, whatever `--decimal` says.
Otherwise the rules for numbers hold for floats, an array's elements and the numbers in an `INTERVAL` too.
