"""A bulk UPDATE of more than 1,536 rows gets YD003 beside a few clients that lock its rows briefly.

Steps: eight clients each lock a prescription of their own with FOR UPDATE, think for 0.8 to 1.5 s, insert a fill, commit,
and begin again. Nobody changes the prescriptions. One statement then updates all 2,000 of them.
CONTROL=1 has 1,500 prescriptions.
Expected: it waits for the present holders, at most their lease of 2 s, and commits: "in order of arrival".
Got: it claims only the one key that each refusal names, so later lockers overtake it, and the waits add up to the limit.
"""

import os
import random
import threading
import time

import psycopg
from rig import Cluster, run

ROWS = 1500 if os.environ.get("CONTROL") == "1" else 2000


def check() -> list[str]:
    with Cluster(lock_lease="2s") as c:
        db, stop, wrong = c.connect(), threading.Event(), []
        db.execute(
            "CREATE TABLE rx (id int PRIMARY KEY, n int); CREATE TABLE fill (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), rx int)"
        )
        db.execute(f"INSERT INTO rx SELECT n, 0 FROM generate_series(1, {ROWS}) n")

        def lock(own: psycopg.Connection, key: int) -> None:
            while not stop.is_set():
                try:
                    with own.transaction():
                        own.execute("SELECT id FROM rx WHERE id = %s FOR UPDATE", (key,))
                        time.sleep(random.uniform(0.8, 1.5))
                        own.execute("INSERT INTO fill (rx) VALUES (%s)", (key,))
                except psycopg.Error as error:
                    print("a locker got", error.sqlstate)

        threads = [threading.Thread(target=lock, args=(c.connect(), 100 * n)) for n in range(1, 9)]
        [it.start() for it in threads]
        for _ in range(4):
            time.sleep(1.5)
            began = time.monotonic()
            try:
                db.execute("UPDATE rx SET n = n + 1")
                print(f"committed in {time.monotonic() - began:.1f} s")
            except psycopg.Error as error:
                wrong.append(
                    f"the update got {error.sqlstate} after {time.monotonic() - began:.1f} s: {error}"
                )
        stop.set()
        [it.join() for it in threads]
        return wrong


run(check)
