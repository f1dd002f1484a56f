# W49: a follower of all tables lost changes when its grants changed

**Found by** the `drivers` tester, a model.

**How it showed.** One poll between `REVOKE` and `GRANT` had no rows, no error and a later position. `CREATE TABLE`, a load, a poll and
then `GRANT` lost the load in the same way.

**Cause.** The feed filtered tables by today's grants, and the position moved past what was left out.

**Fix.** The feed of all tables compares the role's tables at its start with today's. A lost table gives `42501` until it is granted
again. A gained one gives `55000` if it had rows at the start. So a follower that missed nothing is not stopped, and nor is a read from
before the table was filled, or before the role was made.

**Weighed.** Refusing at every entry that grants would refuse `daybook.changes(0)` for any role. Giving a gained table's rows as inserts
would repeat them for a follower that lags, since the server cannot tell what an earlier poll was shown, and would not bring missed deletes.

**Tests.** `session/tests/stories/changes.txt`, and the script `feed_skips_during_regrant`.

**Cost.** After a lasting `REVOKE`, or a `GRANT` of a filled table, a follower of all tables must take one stretch table by table.
