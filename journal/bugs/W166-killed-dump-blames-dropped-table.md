# W166: a killed dump is refused for a load into a dropped table

**Found by** the `imports7` tester, a model.

**How it showed.** It was killed just after its schema, a client added a row, and it would not resume.

**Cause.** Loads are listed under the table's name, so those of an earlier table count.

**Fix.** The comparisons are gone. A new load needs an empty table or a name: see [loads.md](../loads.md).

**Cost.** None.

**Tests.** `files/killed_dump_blames_dropped_table`.
