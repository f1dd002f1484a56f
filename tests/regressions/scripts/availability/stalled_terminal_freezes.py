"""A node whose standard error is a terminal that nobody reads (a stalled ssh, `docker run -t`) still freezes.

The script stops reading proj1's terminal, fills it nearly, and restarts a follower, which proj1 logs, until it is full.
CONTROL=1 goes on reading the terminal.
"""

import contextlib
import os
import select
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    master, slave = os.openpty()
    with Cluster(logs=3, projections=2) as c:
        c.stop("proj1")
        c.output("proj1").unlink()
        c.output("proj1").symlink_to(os.ttyname(slave))
        c.start("proj1")
        c.settle()
        os.set_blocking(slave, False)
        os.set_blocking(master, False)

        def drain() -> int:
            count = 0
            while select.select([master], [], [], 0.2)[0]:
                count += len(os.read(master, 1 << 16))
            return count

        def fill(most: int) -> int:
            for lines in range(most):
                if not select.select([], [slave], [], 0.2)[1]:
                    return lines
                with contextlib.suppress(BlockingIOError):
                    os.write(slave, b"x" * 79 + b"\n")
                time.sleep(0.002)
            return most

        db, other = c.connect(), c.connect("proj2")
        db.execute("CREATE TABLE t (k INT); SET daybook.wait_limit = '1s'")
        follower = next(name for name in c.logs if name != c.leader())
        drain()
        room = fill(10_000)
        drain()
        fill(room - 8)  # Stands for the node's earlier lines. There is still room.

        def insert() -> None:
            with contextlib.suppress(psycopg.Error):
                db.execute("INSERT INTO t VALUES (1)")

        for turn in range(8):
            if CONTROL:
                drain()
            c.stop(follower)
            c.start(follower)
            time.sleep(1.5)
            other.execute("INSERT INTO t VALUES (2); SELECT count(*) FROM t")
            client = threading.Thread(target=insert, daemon=True)
            client.start()
            client.join(12)
            if client.is_alive():
                drain()
                client.join(10)
                print("answered once the terminal was read:", not client.is_alive())
                return [
                    f"after {turn + 1} restarts, an INSERT with a wait limit of 1 s had no answer in 12 s"
                ]
        return []


run(check)
