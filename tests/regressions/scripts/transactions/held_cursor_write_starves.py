"""After a cursor WITH HOLD, an UPDATE of 60,000 rows must get past short row locks, as it does without the cursor.

CONTROL=1 leaves the cursor out. CASE=alone is a slower form: one client, no locks, and 2,000,000 rows.
"""

import os
import random
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL, ALONE = os.environ.get("CONTROL") == "1", os.environ.get("CASE") == "alone"
ROWS = 60_000


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE s (k INT PRIMARY KEY); CREATE TABLE m (k INT PRIMARY KEY, n INT)")
        db.execute(f"INSERT INTO m SELECT generate_series(1, {ROWS}), 0")
        stop = threading.Event()

        def locker(key: int) -> None:
            with c.connect() as other:
                while not stop.is_set():
                    try:
                        other.execute("BEGIN")
                        other.execute("SELECT n FROM m WHERE k = %s FOR UPDATE", [key])
                        time.sleep(random.uniform(0.3, 0.6))
                        other.execute("COMMIT")
                    except psycopg.Error:
                        other.execute("ROLLBACK")

        keys = [] if ALONE else range(5, ROWS, 1500)
        lockers = [threading.Thread(target=locker, args=[key]) for key in keys]
        for thread in lockers:
            thread.start()
        time.sleep(1)
        write = (
            "INSERT INTO s SELECT generate_series(1, 2000000)"
            if ALONE
            else "UPDATE m SET n = n + 1"
        )
        try:
            db.execute("BEGIN")
            if not CONTROL:
                db.execute("DECLARE c CURSOR WITH HOLD FOR SELECT 1")
            db.execute(write)
            db.execute("COMMIT")
        except psycopg.Error as error:
            return [f"{write}: expected a commit, got {error.sqlstate} {error}"]
        finally:
            stop.set()
            for thread in lockers:
                thread.join()
    return []


run(check)
