"""A role with one grant fills the log with lookups of just under 1 KiB, which are never counted (S56).

Steps: for 30 s, six sessions of the role look up random keys of 880 bytes with `executemany`, and wait for every answer.
Expected: at most about 64 MiB, and then 4 MiB a second. Got: several times that. CONTROL=1 uses keys of 20 kB.
"""

import base64
import multiprocessing
import os
import time

import psycopg
from rig import Cluster, run

SECONDS, SIZE = 30, 15_000 if os.environ.get("CONTROL") == "1" else 660


def work(conninfo: str) -> None:
    db, began = psycopg.connect(conninfo, autocommit=True), time.monotonic()
    while time.monotonic() - began < SECONDS:
        keys = [[base64.b64encode(os.urandom(SIZE)).decode()] for _ in range(132_000 // SIZE)]
        db.cursor().executemany("SELECT FROM t WHERE id = %s", keys)


def check() -> list[str]:
    with Cluster() as c:
        c.connect().execute("""CREATE TABLE t (id text PRIMARY KEY);
            CREATE ROLE app LOGIN PASSWORD 'pw'; GRANT SELECT ON t TO app""")
        with multiprocessing.get_context("fork").Pool(6) as pool:
            pool.map(work, [c.conninfo(user="app", password="pw")] * 6)
        c.kill(*c.ports)
        files = [it for it in (c.dir / "log1").iterdir() if it.is_file()]
        size = sum(len(it.read_bytes().rstrip(b"\0\xff")) for it in files) >> 20
        allowed = 64 + 4 * SECONDS
        print(said := f"the log has {size} MiB after {SECONDS} s, where the pace is {allowed}")
        return [said] * (size > 2 * allowed)


run(check)
