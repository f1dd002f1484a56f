"""On a busy machine, clients with an old password hold up no other role's login, and no cancel.

Steps: 600 clients keep trying an old password. Another role logs in with JDBC, and cancels a write of 3 s over TLS,
as libpq 17 does.
Expected: the login works, and the write is cancelled. CONTROL=1 shows an idle machine.
"""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from busy import busy_cluster, log_in_with_jdbc
from rig import run

CROWD = 600


def check() -> list[str]:
    done = threading.Event()

    def keep_trying() -> None:
        while not done.is_set():
            with contextlib.suppress(psycopg.OperationalError):
                c.connect(user="clerk", password="old")

    with busy_cluster() as c, ThreadPoolExecutor(CROWD + 1) as pool:
        db = c.connect()
        db.execute("CREATE ROLE clerk LOGIN PASSWORD 'new'")
        db.execute("CREATE TABLE rx (n int)")
        try:
            for _ in range(CROWD):
                pool.submit(keep_trying)
            wrong = log_in_with_jdbc(c, c.ports["proj1"], 1)
            write = pool.submit(db.execute, "INSERT INTO rx SELECT 1 FROM pg_sleep(3)")
            time.sleep(0.5)
            db.cancel_safe()
            if not isinstance(write.exception(), psycopg.errors.QueryCanceled):
                wrong.append(f"the cancelled write gave {write.exception() or 'success'}")
        finally:
            done.set()
            c.kill("proj1")
        return wrong


run(check)
