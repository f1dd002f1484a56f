"""A large transaction that waits for a lock commits long after its client has gone.

Steps: write 1.2 MB in a transaction, and pause. COMMIT waits for another's LOCK TABLE. Close the connection, and
free the lock six seconds later. Eight sessions do so, since a stray wake of the connection's task hides it.
Expected: "It is canceled within about a second if its client closes the connection, as is a wait for a lock."
Got: the rows are saved. CONTROL=1 writes small rows, which are canceled.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, run

SESSIONS = 8
SIZE = 10 if os.environ.get("CONTROL") else 12_000


def is_saved(c: Cluster, n: int) -> bool:
    with c.connect() as other:
        db = c.connect()
        db.execute("SET daybook.wait_limit = '60s'")
        other.execute(f"BEGIN; LOCK TABLE t{n}")
        db.execute(
            f"BEGIN; INSERT INTO t{n} SELECT g, repeat('x', {SIZE}) FROM generate_series(1, 100) g"
        )
        time.sleep(1.5 + 0.7 * n)
        db.pgconn.send_query_params(b"COMMIT", [])
        db.pgconn.flush()
        time.sleep(2)
        db.close()
        time.sleep(6)
        other.execute("ROLLBACK")
        time.sleep(3)
        return other.execute(f"SELECT count(*) FROM t{n}").fetchone() != (0,)


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, ThreadPoolExecutor(SESSIONS) as pool:
        for n in range(SESSIONS):
            db.execute(f"CREATE TABLE t{n} (id INT PRIMARY KEY, s TEXT)")
        count = sum(pool.map(lambda n: is_saved(c, n), range(SESSIONS)))
    return [f"{count} of {SESSIONS} were saved 6 s after their clients had gone"] if count else []


run(check)
