"""The cursor of a transaction that holds locks still waits for other queries' threads, once it has rested.

Steps: default settings. A transaction locks a row, opens a cursor of 100 MB and fetches one row. Its role sends 192 queries of 20 s.
The transaction then reads the rest of the cursor.
Expected: at once. P178: transactions that hold locks never wait for reports. P54: a statement waits for at most 5 s.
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
        c.connect().execute("""CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 5000);
            CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT ALL ON t TO app""")
        db, *slow = [c.connect(user="app", password="pw") for _ in range(191 if CONTROL else 193)]
        db.execute("BEGIN")
        db.execute("SELECT * FROM t WHERE k = 1 FOR UPDATE")
        db.execute(
            "DECLARE c CURSOR FOR SELECT k, repeat('x', 1000) FROM t, generate_series(1, 20)"
        )
        db.execute("FETCH 1 FROM c")
        for it in slow:
            start(say, it, "SELECT pg_sleep(20)")
        time.sleep(4)
        began, got = time.monotonic(), say(db, "MOVE ALL IN c")
        took = time.monotonic() - began
        return (
            []
            if got == "MOVE 99999" and took < 8
            else [f"the holder's cursor took {took:.1f} s, and gave {got}"]
        )


run(check)
