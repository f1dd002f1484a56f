"""A bulk write that waits for two of its own rows in turn then ends the lock on a row that it does not write.

Steps: an UPDATE of the 5,000 even rows meets two lockers, who commit after 0.9 and 1.3 s. A third client holds the
odd rows 101 and 103 for 3 s, which nobody else wants. CONTROL=1 leaves out the second locker.
Expected: the third client commits, and the update does not wait for it.
"""

import os
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    wrong = []
    with Cluster(lock_lease="2s") as c:
        db = c.connect()
        db.execute(
            "CREATE TABLE rx (k int PRIMARY KEY, n int); INSERT INTO rx SELECT generate_series(1, 10000), 0"
        )
        db.execute("CREATE TABLE fill (k int PRIMARY KEY)")

        def lock(own: psycopg.Connection, keys: list[int], seconds: float) -> None:
            try:
                with own.transaction():
                    own.execute("SELECT k FROM rx WHERE k = ANY(%s) FOR UPDATE", (keys,))
                    time.sleep(seconds)
                    own.execute("INSERT INTO fill VALUES (%s)", (keys[0],))
            except psycopg.Error as error:
                wrong.append(f"the holder of {keys} got {error.sqlstate}: {error}")

        holds = [([2000], 0.9), ([101, 103], 3)] + [([4000], 1.3)] * (not CONTROL)
        threads = [threading.Thread(target=lock, args=(c.connect(), *it)) for it in holds]
        [it.start() for it in threads]
        time.sleep(0.1)
        began = time.monotonic()
        db.execute("UPDATE rx SET n = 1 WHERE k % 2 = 0")
        print(f"the update took {time.monotonic() - began:.1f} s")
        [it.join() for it in threads]
    return wrong


run(check)
