"""A role that may only log in grows the log for good, as fast as it can send small reads.

Steps: four sessions each send `SELECT length($1)` with 800 random characters, 15,000 times, in pipelines.
Expected: a role that can read nothing is refused or slowed before it has added 25 MB. It gets two minutes.
Got: only a record's bytes beyond 1 KiB are paced, so all 60,000 are kept at full speed.
"""

import base64
import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as admin:
        admin.execute("CREATE ROLE guest LOGIN PASSWORD 'pw'")
        began = time.monotonic()

        def read(_: int) -> None:
            with c.connect(user="guest", password="pw") as guest:
                for _ in range(150):
                    if time.monotonic() > began + 120:
                        return
                    noise = [[base64.b64encode(os.urandom(600)).decode()] for _ in range(100)]
                    with contextlib.suppress(psycopg.errors.ProgramLimitExceeded):
                        guest.cursor().executemany("SELECT length(%s::text)", noise)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(read, range(4)))
        took = time.monotonic() - began
        [(size,)] = admin.execute("SELECT sum(length(bytes)) FROM daybook.log")
        return [f"the log grew by {size // 10**6} MB in {took:.0f} s"] if size > 25_000_000 else []


run(check)
