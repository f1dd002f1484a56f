# W49: a part of the feed missed a table after `LIMIT`, a `NUMERIC` bound or a new connection

**Found by** the `last1` tester and the `guard2` tester, both models.

**How it showed.** A table was granted within a part's span, and revoked when that part was asked for. The part left it out, and once it was granted again the next part went on with no error.

**Cause.** Only the grants at a part's start were compared with today's. [The patch for that](W49-part-misses-lost-table.md) needed the session to know where the last part had ended.

**Fix.** The session's memory was dropped, and [later put back](W49-parts-miss-later-grants.md). As the feed passes each entry that changes the catalog, it refuses if the role could then read a table that it now leaves out,
or then gained one that had rows at the start. Wherever a follower stops, every position up to there has been checked.

One case cannot be told from the grants. From a start before the role was made, its first grants look like gains. Refusing them would refuse every new auditor,
and passing them would miss a part taken between `CREATE ROLE` and `GRANT`. So there the read log says whether the role had asked for a feed. A role whose reads are not `strict` is taken to have.

**Tests.** `session/tests/stories/changes.txt`, and the scripts `feed_limit_gap`, `feed_numeric_bound_gap`, `parts_on_two_connections_miss_table` and `new_role_part_gap`.
`feed_numeric_bound_gap` let only its second part be refused. It now lets the first be, and then demands every row and no error.

**Cost.** A role that once had a table, and has lost it, cannot take the feed of all tables over that time, even from position 0. It reads that stretch table by table.

**Left.** In that one case, a part is not found if it was read through a view, or on a projection whose clock is over a minute from the log's.
