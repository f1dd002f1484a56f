# W69: the exact retry of some requests that 0.3.0 committed gets `22023`

**Found by** the `retries` tester, a model. The fix of W69 caused it. **It is open.**

**How it showed.** SQLAlchemy skipped two duplicates, with a new row between them, and sent no `RELEASE` after `ROLLBACK TO`. After the upgrade, the same again was refused at its commit.

**Cause.** The record has no names of savepoints. A first try whose last `ROLLBACK TO` named the first savepoint undid the new row, and left the very same record. To accept the retry is to acknowledge that row in both cases.

**Why it stays.** The refusal writes nothing, names the position, and says that a retry's work is saved. Accepting can acknowledge a lost write. It touches only ids from before 0.4.0, until they expire.

**Not tried.** The entry's writes could tell the two apart, if the repeat really ran at the position before it. But that position may be below the horizon, drawn values and times would differ, and a repeat must be answered whatever has happened to its tables and grants.

**Test.** The regression `old_true_retry_refused` shows it.
