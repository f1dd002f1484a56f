"""A projection that is merely the last to get a large entry keeps its clients.

Steps: one of three projections needs three seconds for a row of 6 MB. Six of its clients read meanwhile.
Expected: they wait, and none gets an error. CONTROL=1 leaves its links wide.
"""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from links import Linked
from rig import run


def check() -> list[str]:
    done = threading.Event()

    def read(db: psycopg.Connection) -> list[str]:
        try:
            while not done.wait(0.05):
                db.execute("SELECT count(*) FROM scans")
        except psycopg.DatabaseError as error:
            return [f"a reader got {error.sqlstate}: {error}"]
        return []

    with Linked(3, 3) as c, c.connect() as db, ThreadPoolExecutor(6) as pool:
        db.execute("CREATE TABLE scans (body BYTEA)")
        patient = "-c daybook.wait_limit=30s"
        watcher, *clients = (c.connect("proj2", options=patient) for _ in range(7))
        for log in c.logs if os.environ.get("CONTROL") != "1" else ():
            c.links[log, "proj2"].bytes_a_second = 2_000_000
        readers = [pool.submit(read, client) for client in clients]
        try:
            db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(6_000_000)])
            watcher.execute("SELECT count(*) FROM scans")
            time.sleep(1)
        except psycopg.OperationalError as error:
            return [f"a reader got {error.sqlstate}: {error}"]
        finally:
            done.set()
        return [line for reader in readers for line in reader.result()]


run(check)
