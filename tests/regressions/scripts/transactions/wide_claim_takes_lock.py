"""A bulk UPDATE waits for the holder of a row that it never touches, and that holder then loses its lock.

Steps: one client holds row 1001 `FOR UPDATE`. Another holds row 0 for 0.3 s. A third updates the 1,000 even rows by key,
in one transaction, and so waits for row 0. Nobody but its holder ever reads or writes row 1001.
CONTROL=1 updates 100 even rows, spread over the same keys.
Expected: the update goes on once row 0 is free, and the holder of 1001 commits. docs/transactions.md: only "writers and
lockers of the rows returned" wait, and a lock past its lease is lost only if someone is waiting.
Got: the update waits for 1001's whole lease, and its holder gets 40001.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run

STEP = 20 if os.environ.get("CONTROL") == "1" else 2


def check() -> list[str]:
    with (
        Cluster(lock_lease="2s") as c,
        c.connect() as holder,
        c.connect() as brief,
        c.connect() as bulk,
    ):
        holder.execute("CREATE TABLE stock (id int PRIMARY KEY, n int)")
        holder.execute("INSERT INTO stock SELECT i, 0 FROM generate_series(0, 1999) i")
        holder.execute("BEGIN; SELECT n FROM stock WHERE id = 1001 FOR UPDATE")
        brief.execute("BEGIN; SELECT n FROM stock WHERE id = 0 FOR UPDATE")
        timer = threading.Timer(0.3, brief.execute, ["ROLLBACK"])
        timer.start()
        began = time.monotonic()
        bulk.execute(
            "".join(f"UPDATE stock SET n = 1 WHERE id = {key};" for key in range(0, 2000, STEP))
        )
        waited = time.monotonic() - began
        timer.join()
        print(f"the update took {waited:.1f} s")
        try:
            holder.execute("UPDATE stock SET n = 7 WHERE id = 1001; COMMIT")
        except psycopg.Error as error:
            return [f"nobody else touched row 1001, yet its holder got {error.sqlstate}: {error}"]
        return []


run(check)
