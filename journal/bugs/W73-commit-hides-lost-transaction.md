# W73: after a handled error, the commit succeeded in the driver and saved nothing

**Found by** the `connectors` tester, a model.

**How it showed.** With psycopg's nested transactions, beside a schema change and a change to a row that had been read.

**Cause.** `ROLLBACK TO` got the `40001`. Drivers send it while they raise the first error, and keep that one. `COMMIT` then answered with the tag `ROLLBACK`.

**Fix.** As for W71: `ROLLBACK TO` does not catch up, and `COMMIT` of a lost transaction fails.

**Test.** `crates/session/tests/stories/lost.txt`, and the regression `commit_hides_lost_transaction`.

**Cost.** As for W71.
