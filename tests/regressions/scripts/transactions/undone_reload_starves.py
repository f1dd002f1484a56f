"""A reload that ROLLBACK TO has undone still makes its transaction lose to every writer of that table.

Expected: the commit, which writes only another table, succeeds, as in 0.3.0. Got: YD003.
CONTROL=1 leaves out the undone INSERT.
"""

import os
import threading

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE stock (id INT PRIMARY KEY, n INT); CREATE TABLE other (k INT)")
        db.execute("INSERT INTO stock SELECT generate_series(1, 3000), 0")
        done = threading.Event()

        def write(key: int) -> None:
            with c.connect() as writer:
                while not done.wait(0.002):
                    writer.execute("UPDATE stock SET n = n + 1 WHERE id = %s", [key])

        writers = [threading.Thread(target=write, args=(key,)) for key in (2, 3, 4)]
        for writer in writers:
            writer.start()
        try:
            db.execute("BEGIN; SAVEPOINT s; TRUNCATE stock")
            if not CONTROL:
                db.execute("INSERT INTO stock VALUES (1, 1)")
            db.execute("ROLLBACK TO s; INSERT INTO other SELECT generate_series(1, 400000)")
            db.execute("COMMIT")
        except psycopg.Error as error:
            return [
                f"a transaction that writes only `other` got {error.sqlstate}: {error.diag.message_primary}"
            ]
        finally:
            done.set()
            for writer in writers:
                writer.join()
        return []


run(check)
