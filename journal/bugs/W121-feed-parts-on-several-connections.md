# W121: a backlog in parts on several connections misses a change while grants change (half open)

**Found by** the fixer of W49, a model, from reading the code.

**How it shows.** With `SELECT` revoked during one part, the follower missed a `DELETE`, and kept the row for good. With it granted between two parts, the follower gets a `DELETE` and never its `INSERT`.

**Cause.** Parts are answered with today's grants, and only [a session's memory](W49-parts-miss-later-grants.md) compared those with the last part's.

**Fix, for a lost table.** A part is refused if the role has held a table of its start at any later time, and now does not. A table with no rows in the part [does not count](W155-later-grant-refuses-backlog.md). That needs no memory, and a follower would get the same refusal on reaching that time.

**Open, for a gained table.** The like rule would refuse each part that starts before a grant of a table with rows. That is every part of a new auditor's backlog, so it was not built.
The read log could spare a role that had not asked before the grant, but it misses a feed through a view, and cannot say which of a role's clients asked.
If the table still has rows where the part that holds the `GRANT` starts, that part is refused as before.

**Tests.** The script `feed_connections_miss_delete`. `feed_connections_miss_insert` is expected to fail.

**Cost.** A role that has lost a table cannot take the feed of all tables before that time either, from when the table was made. A part of a role that may not read some table loads each later catalog.
