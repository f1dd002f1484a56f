"""A role with one grant still adds to the log as fast as it can send (S56; read-log.md, "Under pressure").

Steps: the role opens 100 connections first. Each in turn sends one message of 100 lookups with 60 kB keys, and reads no answer.
Expected: its records take at most 64 MiB, and then 4 MiB a second. Got: several times that, with no bound but the number of connections.
CONTROL=1 waits for each answer.
"""

import base64
import os
import time

from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE t (id text PRIMARY KEY);
            CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT SELECT ON t TO app""")

        def size() -> int:
            pieces = (
                it.read_bytes().rstrip(b"\0\xff")
                for it in (c.dir / "log1").iterdir()
                if it.is_file()
            )
            return sum(map(len, pieces)) >> 20

        keys = (base64.b64encode(os.urandom(45_000)) for _ in range(100))
        text = b"".join(b"SELECT FROM t WHERE id = '%s';" % key for key in keys)
        sessions = [c.connect(user="app", password="pw") for _ in range(100)]
        began = time.monotonic()
        for it in sessions:
            if time.monotonic() - began > 20:
                break
            it.pgconn.nonblocking = 0
            (it.pgconn.exec_ if CONTROL else it.pgconn.send_query)(text)
            time.sleep(0.1)
        time.sleep(3)
        c.kill(*c.ports)
        seconds, added = time.monotonic() - began, size()
        allowed = 64 + 4 * seconds
        said = (
            f"the log grew by {added} MiB in {seconds:.0f} s, where the pace allows {allowed:.0f}"
        )
        print(said)
        return [said] * (added > 1.5 * allowed)


run(check)
