"""Two clients that each hold one row's lock for 2.5 s took it from each other for ever.

Steps: both at once BEGIN, SELECT ... FOR UPDATE, do 2.5 s of other work, UPDATE and COMMIT.
Expected: both commit, one after the other, as in PostgreSQL. Got: 40001, as the lease was 2 s.
CONTROL=1 works for 1 s.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run

WORK = 1 if os.environ.get("CONTROL") == "1" else 2.5


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE TABLE stock (id INT PRIMARY KEY, n INT)")
        admin.execute("INSERT INTO stock VALUES (1, 99)")

        def client(_: int) -> list[str]:
            with c.connect() as db:
                db.execute("SET daybook.wait_limit = '1min'")
                try:
                    with db.transaction():
                        db.execute("SELECT n FROM stock WHERE id = 1 FOR UPDATE")
                        time.sleep(WORK)
                        db.execute("UPDATE stock SET n = n - 1 WHERE id = 1")
                except psycopg.errors.SerializationFailure:
                    return ["expected a commit, got 40001"]
            return []

        with ThreadPoolExecutor(2) as pool:
            return [wrong for each in pool.map(client, range(2)) for wrong in each]


run(check)
