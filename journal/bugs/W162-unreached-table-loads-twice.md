# W162: a dump repeats a file that was loaded while it ran

**Found by** the `imports7` tester, a model.

**How it showed.** A file was loaded into a table that a dump had not reached, and the dump loaded the same rows.

**Cause.** A dump compares its rows with other loads only when it starts or resumes.

**Fix.** The comparisons are gone. A new load needs an empty table or a name: see [loads.md](../loads.md).

**Cost.** None.

**Tests.** `files/unreached_table_loads_twice`.
