# W69: the exact retry of some requests that 0.3.0 committed got `22023`

**Found by** the `retries` tester, a model. The fix of W69 caused it.

**How it showed.** SQLAlchemy skipped two duplicates, with a new row between them, and sent no `RELEASE` after `ROLLBACK TO`. After the upgrade, the same again was refused at its commit.

**Cause.** The record has no names of savepoints. A first try whose last `ROLLBACK TO` named the first savepoint undid the new row, and left the very same record. To accept the retry is to acknowledge that row in both cases.

**Fix.** The entry tells the two apart. At the commit of such a repeat, its writes run on the state just before that entry, and are thrown away (`transaction/vouching.rs`). It is acknowledged if they are
the entry's, byte for byte, in every table and index that it touched, even in what it undid. They run only briefly, so that none draws a value or has any other effect.

**Test.** The regressions `old_true_retry_refused` and, for the false repeat, `old_id_ignores_savepoint_name` and `old_id_takes_undone_write`. None needs timing.

**Cost.** A scan of those tables' versions at that position, for such a repeat alone.

**What is left.** The retry is still refused if its writes are long, draw a value or read the clock, or if the horizon has passed the entry. `old_true_retry_with_serial_refused` shows that, and is open.
Past the horizon no fix is possible. Take `SAVEPOINT a; UPDATE t SET v = (SELECT v FROM u); SAVEPOINT b; DELETE FROM t; ROLLBACK TO ?; UPDATE t SET w = 1`, on tables of one row, and a retry that names `b`.
In one history `t.v` and `u.v` were both 1, and the first try named `b`. In another `u.v` was 2, and it named `a`. Then `u.v` is set to 3, and the horizon passes. The record and every retained row are the same in both.
Accepting acknowledges a lost write in the second, and refusing is this bug in the first. Only replaying the log from below the horizon, if it is still there, could tell.
The refusal writes nothing, names the position, and says that a retry's work is saved. It touches only ids from before 0.4.0, until they expire.
