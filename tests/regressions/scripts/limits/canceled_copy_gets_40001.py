"""A canceled transaction with a COPY gets 40001, "was altered during COPY", and is told to run again.

Steps: COPY into a table with a default, and update a row that another then writes. Cancel while the COMMIT waits.
Expected: 57014, or success. Nobody has altered the table, and no result has changed.
Got: 40001, so a retry loop saves what its user has canceled. CONTROL=1 sends no cancel.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db, c.connect() as other, ThreadPoolExecutor() as pool:
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT DEFAULT 1)")
        db.execute("CREATE TABLE l (id INT PRIMARY KEY, s TEXT); INSERT INTO l VALUES (1, '')")
        db.execute("SET daybook.wait_limit = '60s'")
        for n in range(3):
            db.execute("BEGIN")
            with db.cursor().copy("COPY t (id) FROM STDIN") as copy:
                copy.write(f"{n}\n")
            db.execute("UPDATE l SET s = s || 'a' WHERE id = 1")
            other.execute("UPDATE l SET s = s || 'b' WHERE id = 1")
            c.pause("log1")
            commit = pool.submit(db.execute, "COMMIT")
            time.sleep(0.2)
            if not os.environ.get("CONTROL"):
                db.cancel()
            time.sleep(0.1)
            c.resume("log1")
            try:
                commit.result()
            except psycopg.errors.QueryCanceled:
                pass
            except psycopg.errors.SerializationFailure as error:
                wrong.append(f"expected 57014 or success, got 40001: {error.diag.message_primary}")
            db.execute("ROLLBACK")
    return wrong


run(check)
