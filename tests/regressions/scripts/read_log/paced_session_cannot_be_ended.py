"""A session of a role that is past its pace heeds neither a cancel nor `pg_terminate_backend`, and keeps its row locks (P106; clients.md).

Steps: 24 workers of one role each pipeline 300 lookups with a 60 kB argument, which puts the role ahead of its 4 MiB a second. Another
session of it locks a row and sends a 2 kB lookup. The administrator cancels and terminates that session, and updates the row.
Expected: the session ends within a few seconds. Got: it stays for as long as the role is ahead.
CONTROL=1 leaves the workers out.
"""

import contextlib
import logging
import os
import threading
import time

import psycopg
from rig import Cluster, run

logging.disable()
WORKERS = 0 if os.environ.get("CONTROL") == "1" else 24


def look_up(db: psycopg.Connection, count: int, size: int) -> None:
    with contextlib.suppress(psycopg.Error):
        keys = ([str(n).ljust(size, "x")] for n in range(count))
        db.cursor().executemany("SELECT FROM t WHERE id = %s", keys)


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE t (id text PRIMARY KEY, n int); INSERT INTO t VALUES ('a', 0);
            CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT SELECT, UPDATE ON t TO app""")
        holder, *workers = (c.connect(user="app", password="pw") for _ in range(1 + WORKERS))
        for it in workers:
            threading.Thread(target=look_up, args=(it, 300, 60_000), daemon=True).start()
        time.sleep(8)
        pid = holder.info.backend_pid
        holder.execute("BEGIN")
        holder.execute("SELECT n FROM t WHERE id = 'a' FOR UPDATE")
        threading.Thread(target=look_up, args=(holder, 1, 2000), daemon=True).start()
        time.sleep(1)
        began = time.monotonic()
        db.execute(f"SELECT pg_cancel_backend({pid}), pg_terminate_backend({pid})")
        try:
            db.execute("UPDATE t SET n = 1 WHERE id = 'a'")
            update = "ended"
        except psycopg.Error as error:
            update = f"got {error.sqlstate}"
        print(f"the update {update} after {time.monotonic() - began:.1f} s")
        while db.execute(f"SELECT FROM pg_stat_activity WHERE pid = {pid}").rowcount:
            if time.monotonic() - began > 30:
                return ["the session is still there 30 s after it was canceled and terminated"]
            time.sleep(0.2)
        print(f"the session ended after {time.monotonic() - began:.1f} s")
        return []


run(check)
