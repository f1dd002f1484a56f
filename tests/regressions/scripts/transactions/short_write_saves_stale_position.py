"""A short write that saves `daybook.position` saves one from before an acknowledged write.

P9 and P51: a transaction sees every write that was acknowledged before it began. P2.

B's write is acknowledged at p, on proj1. Only then A sends, to proj2, which was paused:
    UPDATE counter SET n = n + 1, based_on = current_setting('daybook.position')::bigint ...
Expected: `based_on` is p or later, and the counter AS OF `based_on` is n - 1.
Got: a position before p, though the sum includes B's write.

The pause only makes it certain: with none, about a quarter of the tries show it.
CONTROL=1 takes the position from `daybook.applied`, which waits for a fresh snapshot.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, run

POSITION = "current_setting('daybook.position')::bigint"
if os.environ.get("CONTROL") == "1":
    POSITION = "(SELECT position FROM daybook.applied)"


def check() -> list[str]:
    with (
        Cluster(3, 2) as c,
        c.connect("proj2") as a,
        c.connect("proj1") as b,
        ThreadPoolExecutor() as pool,
    ):
        b.execute("""CREATE TABLE counter (id INT PRIMARY KEY, n INT, based_on BIGINT);
                     INSERT INTO counter VALUES (1, 0, 0)""")
        for _ in range(60):
            c.pause("proj2")
            b.execute("UPDATE counter SET n = n + 1 WHERE id = 1")
            acked = int(b.info.parameter_status("daybook.position"))
            write = f"UPDATE counter SET n = n + 1, based_on = {POSITION} WHERE id = 1"
            sent = pool.submit(a.execute, write)
            time.sleep(0.01)
            c.resume("proj2")
            sent.result()
            [(n, saved)] = b.execute("SELECT n, based_on FROM counter").fetchall()
            if saved < acked:
                [(then,)] = b.execute(f"SELECT n FROM counter AS OF POSITION {saved}").fetchall()
                got = f"saved position {saved}, where the counter is {then}, beside the sum {n}"
                return [f"a write that began after {acked} was acknowledged {got}"]
    return []


run(check)
