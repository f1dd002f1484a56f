"""Slow queries take the threads that a small transaction's COMMIT needs.

Steps: default settings. A transaction groups a table of 5,000 rows, and updates one row of another table. Its role then sends 192 slow queries.
Another session swaps two of the values, which changes no result. So COMMIT must run the transaction again.
Expected: COMMIT succeeds at once, as before the change. P61: no statement can take the threads that writes need.
CONTROL=1 sends 190 slow queries.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def say(db, sql):
    try:
        got = db.execute(sql, prepare=False)
        return got.fetchall() if got.description else got.statusmessage
    except psycopg.Error as error:
        return f"{error.sqlstate} {str(error).splitlines()[0]}"


def start(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def check():
    with Cluster() as c:
        admin = c.connect()
        admin.execute("""CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t SELECT g, g % 3 FROM generate_series(1, 5000) g;
            CREATE TABLE s (k INT PRIMARY KEY, v INT); INSERT INTO s VALUES (1, 0);
            CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT ALL ON t, s TO app""")
        db, *slow = [c.connect(user="app", password="pw") for _ in range(191 if CONTROL else 193)]
        for sql in (
            "BEGIN",
            "SELECT v, count(*) FROM t GROUP BY v ORDER BY v",
            "UPDATE s SET v = v + 1 WHERE k = 1",
        ):
            db.execute(sql)
        for it in slow:
            it.pgconn.send_query(b"SELECT pg_sleep(40)")
        time.sleep(3)
        admin.execute("UPDATE t SET v = 3 - v WHERE k IN (1, 2)")
        began, got = time.monotonic(), say(db, "COMMIT")
        return (
            [] if got == "COMMIT" else [f"after {time.monotonic() - began:.1f} s, COMMIT got {got}"]
        )


run(check)
