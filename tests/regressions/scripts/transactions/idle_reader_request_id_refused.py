"""A transaction reads, idles while the horizon passes it, and then names its request.

A query of a retained position is owed its answer (P27), and one that only reads gets no 40001 (P12).
CONTROL=1 leaves the horizon where it is.
"""

import os
import time

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    wrong = []
    with Cluster() as c:
        admin = c.connect()
        admin.execute("CREATE TABLE t (k INT PRIMARY KEY, v INT)")
        admin.execute("INSERT INTO t VALUES (1, 0), (2, 0)")
        # Row 1 will change, and row 2 will not.
        cases = [
            (2, "SELECT sum(v) FROM t AS OF POSITION {}"),
            (2, "LOCK TABLE t IN ACCESS SHARE MODE"),
            (1, "SAVEPOINT s"),
        ]
        sessions = [c.connect() for _ in cases]
        for session, (key, _) in zip(sessions, cases):
            session.execute("BEGIN")
            session.execute(f"SELECT v FROM t WHERE k = {key}")
        admin.execute("UPDATE t SET v = 1 WHERE k = 1")
        position = int(admin.execute("SHOW daybook.position").fetchone()[0])
        if not os.environ.get("CONTROL"):
            admin.execute(f"CALL daybook.advance_horizon({position})")
        time.sleep(3)
        for number, (session, (_, sql)) in enumerate(zip(sessions, cases)):
            sql = sql.format(position)
            session.execute(f"SET LOCAL daybook.request_id = 'r{number}'")
            try:
                session.execute(sql)
                session.execute("COMMIT")
            except psycopg.Error as error:
                if "SAVEPOINT" not in sql or error.sqlstate == "40001":
                    wrong.append(f"{sql}: {error.sqlstate} {str(error).splitlines()[0]}")
    return wrong


run(check)
