"""Readers of an old entry of 5 MB keep the followers from replacing a frozen leader.

Steps: three log replicas and two projections. One transaction saves 5 MB. Five seconds later, six sessions on each
projection start to read the change feed over it, again and again, with a token. The leader is frozen with SIGSTOP, and a
one-row write is timed. CONTROL=1 saves the same rows in five transactions.
Expected: a new leader within 550 ms and an election (P71). Nothing large is being written.
Got: each answer of 4 MiB or more restarts its follower's election timer, so writes stop for 1.6 s, and not 0.2 s.
"""

import contextlib
import os
import threading
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster(logs=3, projections=2) as c, c.connect() as db:
        db.execute("CREATE TABLE scans (body bytea); CREATE TABLE rx (n int)")
        start = db.info.parameter_status("daybook.position")
        with contextlib.nullcontext() if CONTROL else db.transaction():
            for _ in range(5):
                db.execute("INSERT INTO scans VALUES (%b)", [os.urandom(1_000_000)])
        end = db.info.parameter_status("daybook.position")
        db.execute("SET daybook.wait_limit = '20s'")
        time.sleep(5)
        done = threading.Event()

        def follow(name: str) -> None:
            with contextlib.suppress(psycopg.Error), c.connect(name) as reader:
                reader.execute(f"SET daybook.min_position = {end}")
                while not done.is_set():
                    reader.execute(f"SELECT * FROM daybook.changes({start}, 'rx')")

        for name in c.projections * 6:
            threading.Thread(target=follow, args=(name,), daemon=True).start()
        time.sleep(2)
        c.pause(c.leader())
        began = time.monotonic()
        db.execute("INSERT INTO rx VALUES (1)")
        waited = time.monotonic() - began
        done.set()
        print(f"the write took {waited:.2f} s")
        return [f"writes stopped for {waited:.1f} s"] if waited > 1.3 else []


run(check)
