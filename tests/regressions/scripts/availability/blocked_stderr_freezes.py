"""A projection whose standard error is not being read freezes at its next log line, and keeps no wait limit.

Its output goes to a pipe that is full, as when a log collector stalls. A follower is then restarted, which it logs.
CONTROL=1 leaves the pipe with room.
"""

import contextlib
import os
import threading
import time

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster(logs=3) as c:
        c.stop("proj1")
        pipe = c.output("proj1")
        pipe.unlink()
        os.mkfifo(pipe)
        reader = os.open(pipe, os.O_RDONLY | os.O_NONBLOCK)
        c.start("proj1")
        c.settle()
        db = c.connect()
        db.execute("CREATE TABLE t (k INT); SET daybook.wait_limit = '1s'")
        follower = next(name for name in c.logs if name != c.leader())
        writer = os.open(pipe, os.O_WRONLY | os.O_NONBLOCK)
        with contextlib.suppress(BlockingIOError):
            while os.environ.get("CONTROL") != "1":
                os.write(writer, b"x")
        c.stop(follower)
        c.start(follower)
        time.sleep(1)

        def insert() -> None:
            with contextlib.suppress(psycopg.Error):
                db.execute("INSERT INTO t VALUES (1)")

        client = threading.Thread(target=insert, daemon=True)
        client.start()
        client.join(12)
        hangs = client.is_alive()
        os.read(reader, 1 << 20)
        client.join(10)
        return ["an INSERT with a wait limit of 1 s had no answer after 12 s"] if hangs else []


run(check)
