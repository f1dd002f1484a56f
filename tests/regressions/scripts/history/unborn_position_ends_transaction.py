"""Inside BEGIN, a feed from a position that has not committed gets 55000 or 40001 in place of YD001.

Steps: BEGIN; read a row; another session changes it; SAVEPOINT; daybook.changes(99999999); ROLLBACK TO; go on.
Expected: YD001, as before and outside BEGIN. No snapshot has that position, so there is nothing to move to.
Got: a reader gets 55000, "Ask in a new transaction". A writer gets 40001, which its savepoint cannot undo and a driver retries.
CONTROL=1 leaves the other session's change out.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as a, c.connect() as b:
        b.execute("CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE TABLE o (n int)")
        for first in ("SELECT 1", "INSERT INTO o VALUES (1)"):
            for sql in ("BEGIN", first, "SELECT n FROM t"):
                a.execute(sql)
            if os.environ.get("CONTROL") != "1":
                b.execute("UPDATE t SET n = n + 1")
            try:
                a.execute("SELECT * FROM daybook.changes(99999999)")
            except psycopg.Error as error:
                if error.sqlstate != "YD001":
                    wrong.append(f"after {first}: expected YD001, got {error.sqlstate}")
            a.execute("ROLLBACK")
    return wrong


run(check)
