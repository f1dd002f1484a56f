"""While a projection applies one large entry, no wait on it times out.

Steps: one INSERT of many small rows commits through proj1. On proj2, a client with a wait limit of 20 ms keeps
asking `SELECT 1`, which must wait for that entry. Another sends SHOW, to show that the process has processor time.
Expected (P54): each `SELECT 1` ends, with an answer or YD003, at about its limit. A wait counts as wrong only if the
other client, which pauses 10 ms each time, was answered 20 times after that limit and before the wait ended.
With CONTROL=1 the same rows come in 300 entries.
"""

import contextlib
import os
import threading
import time

import psycopg
from rig import Cluster, run

PARTS = 300 if os.environ.get("CONTROL") == "1" else 1
ROWS, LIMIT = 900_000, 0.02


def check() -> list[str]:
    with Cluster(1, 2) as c:
        loader = c.connect()
        loader.execute("CREATE TABLE t (id int PRIMARY KEY, a int, b int)")
        loader.execute("CREATE INDEX ON t (a); CREATE INDEX ON t (b)")
        loader.execute("SET daybook.wait_limit = '60s'")
        witness = c.officer("synced", "proj2")
        reader = c.connect("proj2", user="officer", password="pw")
        reader.execute(f"SET daybook.wait_limit = '{LIMIT * 1000:.0f}ms'")
        stop, answers, waits = threading.Event(), [], []

        def watch() -> None:
            while not stop.wait(0.01):
                with contextlib.suppress(psycopg.Error):
                    witness.execute("SHOW TimeZone")
                    answers.append(time.monotonic())

        def read() -> None:
            while not stop.wait(0.005):
                began, got = time.monotonic(), "an answer"
                try:
                    reader.execute("SELECT 1")
                except psycopg.Error as error:
                    got = f"{error.sqlstate} ({str(error).splitlines()[0]})"
                waits.append((began, time.monotonic(), got))

        threads = [threading.Thread(target=it) for it in (watch, read)]
        [it.start() for it in threads]
        try:
            for first in range(0, ROWS, ROWS // PARTS):
                loader.execute(
                    "INSERT INTO t SELECT g, g::bigint * 7919 % 1000003, g::bigint * 104729 % 1000003"
                    f" FROM generate_series({first}, {first + ROWS // PARTS - 1}) g"
                )
            c.connect("proj2", options="-c daybook.wait_limit=60s").execute("SELECT 1")
        finally:
            stop.set()
            [it.join() for it in threads]
        print(f"the longest of {len(waits)} waits: {max(b - a for a, b, _ in waits):.2f} s")
        return [
            f"with a limit of {LIMIT} s, SELECT 1 got {got} after {end - began:.1f} s"
            for began, end, got in waits
            if sum(began + LIMIT < at < end for at in answers) >= 20
        ]


run(check)
