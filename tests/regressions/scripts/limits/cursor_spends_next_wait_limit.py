"""An idle cursor's wait for the log is taken off its session's next statement.

Steps: a cursor whose query reads the log is open and idle. The log is away for longer than the wait limit, and
comes back. When all is well again, the session sends an INSERT, which must wait a second for a lock.
Expected: it commits. Got: it is refused at once, as having waited its whole limit. CONTROL=1 opens no cursor.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run

# The first part fills a batch. The sleep only makes it certain that the log is asked during the pause.
QUERY = """SELECT repeat(md5(g::text), 10) FROM generate_series(1, 1000) g
UNION ALL SELECT pg_sleep(2)::text
UNION ALL SELECT position::text FROM daybook.log WHERE hash IS NOT NULL"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as other:
        db.execute("CREATE TABLE t (id INT PRIMARY KEY)")
        if not os.environ.get("CONTROL"):
            db.execute(f"DECLARE c CURSOR WITH HOLD FOR {QUERY}")
        c.pause("log1")
        time.sleep(9)
        c.resume("log1")
        c.settle()
        other.execute("INSERT INTO t VALUES (1)")
        other.execute("BEGIN; LOCK TABLE t")
        release = threading.Timer(1, other.execute, ["ROLLBACK"])
        release.start()
        started = time.monotonic()
        try:
            db.execute("INSERT INTO t VALUES (2)")
        except psycopg.Error as error:
            took = time.monotonic() - started
            return [f"on a healthy cluster, {error.sqlstate} after {took:.2f} s: {error}"]
        finally:
            release.join()
    return []


run(check)
