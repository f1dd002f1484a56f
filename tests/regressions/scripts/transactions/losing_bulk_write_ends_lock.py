"""A bulk write that loses a conflict on another table still ends a lock on a row between its own.

A client holds three odd rows past their lease. Another updates 2,000 even rows by key, to a counter that three clients keep raising.
Nobody else reads or writes the odd rows, so their holder should commit. CONTROL=1 leaves the counter alone.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run

RAISERS = 0 if os.environ.get("CONTROL") == "1" else 3


def check() -> list[str]:
    with Cluster(lock_lease="2s") as c:
        db, holder, stop = c.connect(), c.connect(), threading.Event()
        db.execute("CREATE TABLE hot (k int PRIMARY KEY, n int); INSERT INTO hot VALUES (1, 0)")
        db.execute("CREATE TABLE t (k int PRIMARY KEY, n int)")
        db.execute("INSERT INTO t SELECT generate_series(0, 3999), 0")
        holder.execute("BEGIN; SELECT n FROM t WHERE k IN (1001, 1003, 1005) FOR UPDATE")
        time.sleep(2.5)

        def keep_raising(own: psycopg.Connection) -> None:
            while not stop.is_set():
                own.execute("UPDATE hot SET n = n + 1 WHERE k = 1")

        threads = [
            threading.Thread(target=keep_raising, args=(c.connect(),)) for _ in range(RAISERS)
        ]
        for thread in threads:
            thread.start()
        keys = ", ".join(map(str, range(0, 4000, 2)))
        try:
            for _ in range(10):
                db.execute(f"UPDATE t SET n = (SELECT n FROM hot WHERE k = 1) WHERE k IN ({keys})")
        finally:
            stop.set()
            for thread in threads:
                thread.join()
        try:
            holder.execute("COMMIT")
        except psycopg.Error as error:
            return [f"nobody wanted the holder's rows, but it got {error.sqlstate}: {error}"]
        return []


run(check)
