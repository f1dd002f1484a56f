"""After COMMIT, daybook.position is an old one, or missing, if the transaction returned no result.

Steps: a session reads. Another writes. The first runs one of these, a statement at a time, and commits:
(a) LOCK TABLE, as a barrier behind the table's writers; (b) FOR UPDATE NOWAIT that meets a lock, caught in a savepoint;
(c) an insert that meets the other's row, caught in a savepoint; (d) a query that fails on the other's row, likewise.
Expected (P95, "After every commit"): a position at or after the other's acknowledged write.
With CONTROL=1 each transaction also has a query that succeeds.
"""

import contextlib
import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
CASES = {
    "LOCK TABLE": "LOCK TABLE t IN SHARE MODE",
    "a caught NOWAIT": "SELECT * FROM held FOR UPDATE NOWAIT",
    "a caught duplicate": "INSERT INTO t VALUES ({n})",
    "a caught error of a query": "SELECT 1 / (k - {n}) FROM t WHERE k = {n}",
}


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db, c.connect() as other, c.connect() as holder:
        db.execute(
            "CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE held (k int); INSERT INTO held VALUES (1)"
        )
        for n, (name, sql) in enumerate(CASES.items()):
            db.execute("SELECT * FROM t")
            other.execute(f"INSERT INTO t VALUES ({n})")
            written = int(other.info.parameter_status("daybook.position"))
            holder.execute("BEGIN; LOCK TABLE held")
            db.execute("BEGIN")
            if CONTROL:
                db.execute("SELECT count(*) FROM t")
            with (
                contextlib.suppress(
                    psycopg.IntegrityError, psycopg.DataError, psycopg.errors.LockNotAvailable
                ),
                db.transaction(),
            ):
                db.execute(sql.format(n=n))
            assert db.execute("COMMIT").statusmessage == "COMMIT"
            holder.execute("ROLLBACK")
            if (got := int(db.info.parameter_status("daybook.position"))) < written:
                wrong.append(
                    f"{name}: COMMIT left position {got}, though it began after the write at {written}"
                )
    return wrong


run(check)
