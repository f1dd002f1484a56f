"""An INSERT ... SELECT starves beside one small writer, if its target's primary key came from ALTER TABLE.

P171 and docs/bulk-work.md: such an insert is mended, unless its target "draws values or has no primary key".
Every table that is loaded from a dump gets its key in this way.

One client updates single rows of `fills`. Another copies its 200,000 rows to a table whose key was added while it
was empty. Expected: a commit. Got: YD003 after five seconds.

CONTROL=1 gives the key in CREATE TABLE.
"""

import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 200_000
SETUP = (
    "CREATE TABLE billed (id INT PRIMARY KEY, amount INT)"
    if CONTROL
    else "CREATE TABLE billed (id INT, amount INT); ALTER TABLE billed ADD PRIMARY KEY (id)"
)
WORK = "INSERT INTO billed SELECT id, amount FROM fills"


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
            a.execute(WORK)
        except psycopg.Error as error:
            if error.sqlstate != "YD003":
                raise
            return ["expected a commit, got YD003"]
        finally:
            done.set()
            writer.result()
    return []


run(check)
