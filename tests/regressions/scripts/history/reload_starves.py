"""A reload (TRUNCATE and INSERT in one transaction) can no longer commit beside a writer of one of its rows.

Steps: one client updates row 5 every 10 ms. Another reloads the table's 600,000 rows. It reads nothing.
Expected (P55; truncate.rs: "a busy table's writers cannot get in the way"): it commits at once, as in 0.3.0.
Got: it runs several times and fails with YD003, "others keep changing rows that this transaction read".

CONTROL=1 has the other client update another table.
"""

import os
import threading

import psycopg
from rig import Cluster, run

BUSY = "shelf" if os.environ.get("CONTROL") == "1" else "stock"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as other:
        db.execute("CREATE TABLE stock (id INT PRIMARY KEY, n INT)")
        db.execute("INSERT INTO stock SELECT generate_series(0, 2000), 0")
        db.execute(
            "CREATE TABLE shelf (id INT PRIMARY KEY, n INT); INSERT INTO shelf VALUES (5, 0)"
        )
        done = threading.Event()

        def write() -> None:
            while not done.wait(0.01):
                other.execute(f"UPDATE {BUSY} SET n = n + 1 WHERE id = 5".encode())

        writer = threading.Thread(target=write)
        writer.start()
        try:
            db.execute(
                "BEGIN; TRUNCATE stock; INSERT INTO stock SELECT generate_series(1, 600000), 1; COMMIT"
            )
        except psycopg.Error as error:
            return [
                f"expected the reload to commit, got {error.sqlstate}: {error.diag.message_primary}"
            ]
        finally:
            done.set()
            writer.join()
    return []


run(check)
