"""A large UPDATE starves beside one small writer, if a later write to another table is undone by ROLLBACK TO.

P171 and docs/bulk-work.md: an UPDATE is mended, also "beside other statements". No exception fits this.

One client updates single rows of `fills`. Another updates all 200,000. Then, in a savepoint, it deletes from a table
that nobody else uses, and returns to the savepoint. Expected: a commit. Got: YD003 after five seconds.

CONTROL=1 releases the savepoint instead.
"""

import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 200_000
SETUP = "CREATE TABLE notes (id INT PRIMARY KEY)"
WORK = f"""BEGIN; UPDATE fills SET total = amount;
           SAVEPOINT s; DELETE FROM notes; {"RELEASE" if CONTROL else "ROLLBACK TO"} s; COMMIT"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as a, c.connect() as b, ThreadPoolExecutor() as pool:
        a.execute(f"""CREATE TABLE fills (id INT PRIMARY KEY, amount INT, total INT);
                      INSERT INTO fills SELECT i, 0, 0 FROM generate_series(1, {ROWS}) i""")
        a.execute(SETUP)
        done = threading.Event()

        def write() -> None:
            while not done.wait(0.005):
                b.execute(
                    "UPDATE fills SET amount = amount + 1 WHERE id = %s", [random.randint(1, ROWS)]
                )

        writer = pool.submit(write)
        try:
            for statement in WORK.split(";"):
                a.execute(statement)
        except psycopg.Error as error:
            if error.sqlstate != "YD003":
                raise
            return ["expected a commit, got YD003"]
        finally:
            done.set()
            writer.result()
    return []


run(check)
