"""A plain bulk UPDATE of the even rows ends the lock of a client that took an odd row while it was waiting.

Two clients take turns to hold an even row for a second. A third, with a lock in another table, then locks
row 3, which nobody else wants, and holds it until the UPDATE is done. CONTROL=1 has it lock row 3 before the UPDATE.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(lock_lease="2s") as c:
        db, holder, first, second = (c.connect() for _ in range(4))
        db.execute(
            "CREATE TABLE t (k INT PRIMARY KEY, n INT); CREATE TABLE other (k INT PRIMARY KEY)"
        )
        db.execute("INSERT INTO other VALUES (1); INSERT INTO t SELECT generate_series(0, 7999), 0")
        db.execute(
            "CREATE TABLE spare (k INT PRIMARY KEY); INSERT INTO spare VALUES (200), (300), (400)"
        )
        db.execute("SET daybook.wait_limit = '10s'")
        holder.execute("BEGIN; SELECT k FROM other FOR UPDATE")
        if CONTROL:
            holder.execute("SELECT k FROM t WHERE k = 3 FOR UPDATE")
        db.execute("BEGIN; UPDATE t SET n = 1 WHERE k % 2 = 0")
        first.execute("BEGIN; SELECT k FROM t WHERE k = 100 FOR UPDATE")
        thread = threading.Thread(target=db.execute, args=["COMMIT"])
        thread.start()
        for key in (200, 300, 400):
            time.sleep(1.1)
            second.execute(f"BEGIN; SELECT k FROM spare WHERE k = {key} FOR UPDATE")
            second.execute(f"SELECT k FROM t WHERE k = {key} FOR UPDATE")
            first.execute("ROLLBACK")
            first, second = second, first
        time.sleep(0.8)
        try:
            holder.execute("SELECT k FROM t WHERE k = 3 FOR UPDATE")
            first.execute("ROLLBACK")
            thread.join(30)
            holder.execute("COMMIT")
        except psycopg.Error as error:
            return [f"nobody wanted the holder's rows, but it got {error.sqlstate}"]
        return []


run(check)
