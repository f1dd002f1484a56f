"""A bulk UPDATE never gets its turn when other clients hold well over 2,048 row locks among its rows.

Six workers each lock 1,000 rows of their own for under a second, again and again. One UPDATE of the table, with a wait
limit of 15 s, should wait for the present holders and commit. CONTROL=1 has them lock 330 rows each, 1,980 in all.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run

WORKERS, STRIDE = 6, 1000
BATCH = 330 if os.environ.get("CONTROL") == "1" else STRIDE


def check() -> list[str]:
    with Cluster(lock_lease="2s") as c:
        db, stop, wrong = c.connect(), threading.Event(), []
        db.execute("CREATE TABLE rx (id int PRIMARY KEY, n int)")
        db.execute(f"INSERT INTO rx SELECT generate_series(1, {WORKERS * STRIDE}), 0")
        db.execute("SET daybook.wait_limit = '15s'")

        def work(own: psycopg.Connection, number: int) -> None:
            rows = (number * STRIDE + 1, number * STRIDE + BATCH)
            while not stop.is_set():
                try:
                    with own.transaction():
                        own.execute("SELECT id FROM rx WHERE id BETWEEN %s AND %s FOR UPDATE", rows)
                        time.sleep(0.6 + 0.07 * number)
                except psycopg.Error as error:
                    print("a worker got", error.sqlstate)

        threads = [threading.Thread(target=work, args=(c.connect(), n)) for n in range(WORKERS)]
        for thread in threads:
            thread.start()
        for _ in range(3):
            time.sleep(1.2)
            began = time.monotonic()
            try:
                db.execute("UPDATE rx SET n = n + 1")
                print(f"committed in {time.monotonic() - began:.1f} s")
            except psycopg.Error as error:
                wrong.append(f"{error.sqlstate} after {time.monotonic() - began:.1f} s: {error}")
                break
        stop.set()
        for thread in threads:
            thread.join()
        return wrong


run(check)
