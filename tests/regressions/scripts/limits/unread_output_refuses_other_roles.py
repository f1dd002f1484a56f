"""Three sessions of one role leave a large result unread. Another role's plain SELECT must go on.

It needs about 3 GB. CONTROL=1 has them read their results.
"""

import os
import select
import time

import psycopg
from rig import Cluster, run

LARGE = "SELECT repeat('x', 1000000)::bytea FROM generate_series(1, 200)"


def check() -> list[str]:
    wrong, kept = [], []
    with Cluster() as c:
        c.connect().execute(
            "CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE ROLE bob LOGIN PASSWORD 'pw'"
        )
        bob = c.connect(user="bob", password="pw")
        for number in range(3):
            kept.append(ann := c.connect(user="ann", password="pw"))
            ann.pgconn.send_query(
                f"BEGIN; SET LOCAL daybook.request_id = 'r{number}'; {LARGE}".encode()
            )
            ann.pgconn.flush()
            select.select([ann.pgconn.socket], [], [], 120)
            while os.environ.get("CONTROL") and ann.pgconn.get_result():
                pass
        time.sleep(1)
        for sql in (
            "SELECT repeat('x', 3000000)",
            "SELECT repeat('x', 1000) FROM generate_series(1, 10000)",
        ):
            try:
                bob.execute(sql)
            except psycopg.Error as error:
                wrong.append(f"bob's {sql}: {error.sqlstate} {str(error).splitlines()[0]}")
    return wrong


run(check)
