"""A READ ONLY transaction gets 40001 after a feed that was moving its snapshot is cancelled.

Steps: BEGIN READ ONLY; a slow count; read t. Another session changes both tables, at p. SAVEPOINT; the feed from p, which ran the
count again while it moved a snapshot (R107); cancel it; ROLLBACK TO; read t.
Expected (docs/transactions.md): one that only reads gets no 40001. Got: 40001.
CONTROL=1 sends no cancel.
"""

import os
import threading

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as b:
        a = c.connect()
        b.execute(
            "CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE TABLE big AS SELECT g FROM generate_series(1, 5000) g"
        )
        a.execute("BEGIN READ ONLY")
        a.execute("SELECT count(*) > 0 FROM big a, big b WHERE a.g + b.g > 3")
        a.execute("SELECT n FROM t")
        b.execute("UPDATE t SET n = 2; INSERT INTO big VALUES (7)")
        p = b.execute("SHOW daybook.position").fetchone()[0]
        a.execute("SAVEPOINT s")
        timer = threading.Timer(0.15, a.cancel)
        if os.environ.get("CONTROL") != "1":
            timer.start()
        try:
            a.execute(f"SELECT count(*) FROM daybook.changes({p})")
        except psycopg.Error as error:
            print("the feed got", error.sqlstate)
        timer.cancel()
        # A late cancel must not meet the next statement.
        if timer.is_alive():
            timer.join()
        try:
            a.execute("ROLLBACK TO s")
            rows = a.execute("SELECT n FROM t").fetchall()
            a.execute("COMMIT")
        except psycopg.Error as error:
            return [f"the reader got {error.sqlstate} {error.diag.message_primary}"]
        return [] if rows == [(1,)] else [f"the reader saw {rows}"]


run(check)
