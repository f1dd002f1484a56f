"""An UPDATE of 100 rows passes its wait limit by seconds, since what it waits for while it is mended is not counted.

Steps: the log takes 0.3 s to commit, and sixteen clients on four projections keep changing two of its rows.
Expected (P54): each UPDATE ends, one way or another, within its limit of 2 s. Got: up to twice that.
CONTROL=1 leaves the log quick.
"""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from links import Linked
from rig import run

LIMIT, SLACK = 2, 0.5


def longest_wait(c: Linked, name: str, sql: str, until: float) -> float:
    waits = []
    with c.connect(name) as db:
        db.execute(f"SET daybook.wait_limit = '{LIMIT}s'")
        while (sent := time.monotonic()) < until:
            with contextlib.suppress(psycopg.DatabaseError):
                db.execute(sql)
            assert not db.broken
            waits.append(time.monotonic() - sent)
    return max(waits)


def check() -> list[str]:
    with Linked(3, 4) as c, c.connect() as db, ThreadPoolExecutor(24) as pool:
        db.execute("CREATE TABLE stock (id INT PRIMARY KEY, n INT)")
        db.execute("INSERT INTO stock SELECT g, 1 FROM generate_series(0, 999) g")
        if os.environ.get("CONTROL") != "1":
            for a in c.logs:
                for b in c.logs:
                    c.links[a, b].delay = 0.15
        until, mix = time.monotonic() + 12, "UPDATE stock SET n = n * 2 % 10007 WHERE"
        small = [
            pool.submit(longest_wait, c, name, f"{mix} id = {n % 2}", until)
            for name in c.projections
            for n in range(4)
        ]
        wide = [
            pool.submit(longest_wait, c, name, f"{mix} id < 100", until)
            for name in c.projections * 2
        ]
        longest = max(it.result() for it in small + wide)
    return [f"a write took {longest:.1f} s under a limit of {LIMIT}"] * (longest > LIMIT + SLACK)


run(check)
