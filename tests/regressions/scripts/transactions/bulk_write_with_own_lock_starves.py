"""A transaction locks a row of another table and then updates 6,000 rows, of which six workers keep locking two each, and
writing one within a second. It should wait for the present holders and commit. CONTROL=1 leaves out its own lock.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run

LOCK = "" if os.environ.get("CONTROL") == "1" else "FOR UPDATE"
WORKERS, STRIDE, BATCH = 6, 1000, 2


def check() -> list[str]:
    with Cluster(lock_lease="2s") as c:
        db, stop, wrong = c.connect(), threading.Event(), []
        db.execute("CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job VALUES (1)")
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int)")
        db.execute(f"INSERT INTO rx SELECT generate_series(1, {WORKERS * STRIDE}), 0")
        db.execute("SET daybook.wait_limit = '15s'")

        def work(own: psycopg.Connection, number: int) -> None:
            rows = (number * STRIDE + 1, number * STRIDE + BATCH)
            while not stop.is_set():
                with own.transaction():
                    own.execute("SELECT id FROM rx WHERE id BETWEEN %s AND %s FOR UPDATE", rows)
                    time.sleep(0.6 + 0.07 * number)
                    own.execute("UPDATE rx SET n = n + 1000 WHERE id = %s", rows[1:])

        threads = [threading.Thread(target=work, args=(c.connect(), n)) for n in range(WORKERS)]
        for thread in threads:
            thread.start()
        time.sleep(1.2)
        began = time.monotonic()
        try:
            with db.transaction():
                db.execute(f"SELECT id FROM job {LOCK}")
                db.execute("UPDATE rx SET n = n + 1")
            print(f"committed in {time.monotonic() - began:.1f} s")
        except psycopg.Error as error:
            wrong.append(f"{error.sqlstate} after {time.monotonic() - began:.1f} s: {error}")
        stop.set()
        for thread in threads:
            thread.join()
        return wrong


run(check)
