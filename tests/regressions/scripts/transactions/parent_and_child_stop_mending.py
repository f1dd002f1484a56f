"""Copying rows into a parent and its child starves beside one small writer.

P171 and docs/bulk-work.md: several INSERT ... SELECT in one transaction are mended. No exception fits: the work
for a changed row reads only what was written for that same row.

One client updates single rows of `src`. Another copies all of it into `parent`, and then into `child`, which refers
to `parent`. Expected: a commit. Got: YD003.

CONTROL=1 leaves the foreign key out.
"""

import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 30_000


def check() -> list[str]:
    with Cluster() as c, c.connect() as a, c.connect() as b, ThreadPoolExecutor() as pool:
        a.execute(f"""CREATE TABLE src (id INT PRIMARY KEY, n INT);
                      INSERT INTO src SELECT i, 0 FROM generate_series(1, {ROWS}) i;
                      CREATE TABLE parent (id INT PRIMARY KEY, n INT);
                      CREATE TABLE child (id INT PRIMARY KEY {"" if CONTROL else "REFERENCES parent"}, n INT)""")
        done = threading.Event()

        def write() -> None:
            while not done.wait(0.005):
                b.execute("UPDATE src SET n = n + 1 WHERE id = %s", [random.randint(1, ROWS)])

        writer = pool.submit(write)
        try:
            a.execute("INSERT INTO parent SELECT * FROM src; INSERT INTO child SELECT * FROM src")
        except psycopg.Error as error:
            if error.sqlstate != "YD003":
                raise
            return ["expected a commit, got YD003"]
        finally:
            done.set()
            writer.result()
    return []


run(check)
