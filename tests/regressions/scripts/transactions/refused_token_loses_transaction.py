"""After a token is refused inside a savepoint, `ROLLBACK TO` is refused too, and the transaction is lost.

Steps: BEGIN; an INSERT; SAVEPOINT; a query `AT LEAST POSITION` far beyond the commit point, which rightly gets YD001;
ROLLBACK TO; COMMIT. CONTROL=1 asks `AS OF POSITION` the same number, which gets the same error.
Expected: `ROLLBACK TO` undoes the failed statement, and the INSERT commits (docs/transactions.md).
Got: `ROLLBACK TO`, which names no position, gets YD001 each time.
"""

import os

import psycopg
from rig import Cluster, run

CLAUSE = "AS OF" if os.environ.get("CONTROL") == "1" else "AT LEAST"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (id int PRIMARY KEY)")
        for statement in ("BEGIN", "INSERT INTO t VALUES (1)", "SAVEPOINT s"):
            db.execute(statement)
        try:
            db.execute(f"SELECT * FROM t {CLAUSE} POSITION 1000000")
            raise AssertionError("it was not refused")
        except psycopg.Error as error:
            assert error.sqlstate == "YD001", error
        wrong = []
        try:
            db.execute("ROLLBACK TO s")
        except psycopg.Error as error:
            wrong.append(f"ROLLBACK TO got {error.sqlstate}: {error}")
        ended = db.execute("COMMIT").statusmessage
        if not db.execute("SELECT * FROM t").fetchall():
            wrong.append(f"COMMIT answered {ended}, and the row is not there")
        return wrong


run(check)
