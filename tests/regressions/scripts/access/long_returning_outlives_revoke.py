"""A long result that is not streamed is never checked again once it starts to leave (P79).

Steps: a clerk reads the first row of a result of 32 MB. Its grant is revoked, and two seconds after
REVOKE has returned, it reads on.
Expected: 42501 after what the sockets already held, as a plain SELECT gets.
Got: all 100,000 rows, from RETURNING and from a SELECT under a request id.
CONTROL=1 makes each a plain SELECT.
"""

import os
import time

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"
ROWS = 100_000
PLAIN = ("BEGIN", "SELECT * FROM rx")
CASES = [
    ("BEGIN", "UPDATE rx SET dose = 1 RETURNING *"),
    ("BEGIN; SET LOCAL daybook.request_id = 'a'", "SELECT * FROM rx"),
]


def check() -> list[str]:
    wrong = []
    with Cluster() as c, c.connect() as db:
        db.execute(f"""CREATE TABLE rx (id int PRIMARY KEY, dose int, drug text);
            INSERT INTO rx SELECT n, 80, repeat('x', 300) FROM generate_series(1, {ROWS}) n;
            CREATE ROLE clerk LOGIN PASSWORD 'pw'""")
        for begin, sql in [PLAIN] if CONTROL else CASES:
            db.execute("GRANT ALL ON rx TO clerk")
            with c.connect(user="clerk", password="pw") as clerk:
                clerk.execute(begin)
                rows = clerk.cursor().stream(sql)
                next(rows)
                db.execute("REVOKE ALL ON rx FROM clerk")
                time.sleep(2)
                try:
                    count = sum(1 for _ in rows)
                except psycopg.errors.InsufficientPrivilege:
                    pass
                else:
                    wrong.append(f"{begin}; {sql}: {count} rows and no error, 2 s after REVOKE")
                clerk.execute("ROLLBACK")
    return wrong


run(check)
