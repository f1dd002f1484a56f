# Rules in place of guesses about duplicate loads

**Problem.** 0.4.0 decided whether a file was a copy of a loaded one by samples of its rows, its ends, and a search of the table. Today's stock file can have
the bytes of a corrected copy of yesterday's, so no measure can be right. Four scripts still loaded rows twice, and four were refused for nothing.

**Decision.** A new load needs an empty table or a name. Failing to recognise a file now gives a refusal, where it gave duplicates.

## Where a name is kept

A name must be unique over all roles, and never expire.

| Option | Verdict |
|---|---|
| A key space of its own, with a statement that writes it | A new stored form, so unusable until the cluster version rises, and every reader of the log must learn it |
| Request keys under a role that nobody has | Changes what a request id means, for one client |
| **The role's own request, `import/1/name/LENGTH:NAME/0`, and a function that looks under every role** | Chosen. 0.4.0 stores it and never sweeps it, so it works during an upgrade. It costs one range read for each role that ever was |

My first idea was that the first part's id should be the claim. But a stopped dump must be able to take a name half way, so the name has to point at parts that already have ids.
The price is that a first part which fails leaves the name bound to its role and table, though not to a content.

## Known files and unfinished loads

A load notes itself under its table's id and name before its first part, and again when whole. A note counts only once the part that it names has committed with the receipt that it names.
The server reads all roles' notes in the new load's first transaction, so of two racing loads one sees the other. It gives a verdict and no digest, since a digest of a small file betrays its row.
A role that may insert can still test whether an exact file was loaded, as it can test a unique key.

0.4.0 waited 15 seconds to tell a running load from a stopped one. That was a guess too, so both now hold back a new name.
It also had five ways for a stopped load to be settled. One is enough: a later load began, which it could only do in an empty table or with `--again`.

## What went wrong on the way

- `--again` changed a dump's ids. So the advice "add `--again`", given to a resumed dump, would have loaded its earlier tables twice. A new name now takes over a stopped load under any label.
- A whole load had no end, so a grown file went on under the old name. The last receipt, or a part with no rows, now ends it.
- Letting an emptied table be loaded afresh lets a paused run add its later parts to the new load. Each part now checks that a row of the first is there.
  `request_rows` depended on the whole table, which would have made each part conflict with every writer. It now depends on the row that it found.
- I counted a table as proved once a dump had reached it. With `ON CONFLICT DO NOTHING` the first part may add nothing, so a deleted later row went unseen. An existing test caught that.

## What testing found

- **Starved parts.** A part of 250,000 rows runs for 0.3 to 0.4 s, which is too long for the server to make others wait. So any busy key that it depends on ends the load with `YD003`.
  There were three: the table's first row, as proof of the first part; all of the table's notes, beside a feed of small files; and a running load's parts, even under `--again`.
  The proof is now the quietest of 4,096 rows. A note's id has its state and a mark, so a load watches only for its own file and for loads that are open. Under `--again` it does not ask about those.
  Admitting a load in a small transaction of its own was the other way. Then one whose first part fails would count as begun.
- **A name on an older load.** The upgrade step adds `--append` to every script. If 0.4.0's parts were now read or cut otherwise, and the bad line had been corrected, nothing matched, and the first parts were loaded twice.
  And 0.3.0 marked no last part, so a name took over its whole loads and added nothing. Now an open load with the file's first row holds it back, and a name takes over only a load that has lines left.

## Left as it is

An edited copy under a new name is added whole. [W192](bugs/W192-edited-copy-of-stopped-load.md) says why, and how a load with no note is found.

## What a load asks

A file that starts as one's own unfinished load with no name, but lacks its parts, needs `--again` too. "The table" includes any that had its name when it was loaded.
With no name, a dump is known by its first statement or row. If another dump opened so, it is known by its statements up to the first that makes something.

The rules rest on requests whose ids start with `import/1/`, and so never expire. Besides its parts, a load commits a few entries with no rows, which claim its name and note it under its table.
It asks through these functions. The first three need `INSERT` on the table.

| Function | Answer |
|---|---|
| `daybook.table_is_empty('t')` | Whether it has no rows |
| `daybook.load_is_known('t', digests)` | Whether any role has loaded a file with one of those digests |
| `daybook.load_is_unfinished('t')` | Whether a load is unfinished, and no other has begun since |
| `daybook.load_name_is_taken(name)` | Whether another role has claimed the name |
| `daybook.load_receipt(id)` | The position and digest of one of the role's own parts |

- `daybook.request_rows(id, 't')` needs `INSERT`. It is `kept` if a row that the request inserted has never been deleted,
  or else `empty` if the table is, `refilled` if it has been since, `expired` if the horizon hides where an updated row came from,
  `replaced` if a row of today may be one of them under a new key, or `unknown`.
