"""After a repeat of two statements in one pipeline, the connection refuses every write without an id.

Steps: send "SET daybook.request_id = 'r'; UPDATE; UPDATE" twice before one Sync each, as a safe retry does. The connection goes back to its
pool, and other work uses it: a lone INSERT, and a BEGIN ... COMMIT.
Expected: they commit. They have other texts, follow a read, and one is inside BEGIN, so they are no part of that batch.
With CONTROL=1 the request is sent once.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
PAY = "SET daybook.request_id = 'r'; UPDATE t SET n = n - 1 WHERE k = 1; UPDATE t SET n = n + 1 WHERE k = 2"


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 9), (2, 9)")
        db.execute("CREATE TABLE other (k int)")
        for _ in range(1 if CONTROL else 2):
            with db.pipeline():
                for sql in PAY.split("; "):
                    db.execute(sql)
        for sql in (
            "INSERT INTO other VALUES (1)",
            "BEGIN; INSERT INTO other VALUES (2); COMMIT",
            "DELETE FROM other",
        ):
            db.execute("SELECT count(*) FROM t")
            try:
                db.execute(sql)
            except psycopg.Error as error:
                wrong.append(f"{sql}: {error.sqlstate}")
                db.execute("ROLLBACK")
    return wrong


run(check)
