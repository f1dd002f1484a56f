"""A repeat's held cursor is refused, once its role loses a table that it never read.

Steps: a role that may read `a` and `b` repeats a request that holds a cursor over `a`. It loses SELECT on `b`, and fetches.
Expected: the row of `a`. Got: a refusal. CONTROL=1 revokes nothing.
"""

import os

import psycopg
from rig import Cluster, run

OPEN = """BEGIN; SET LOCAL daybook.request_id = 'r'; INSERT INTO a VALUES (2);
    DECLARE c CURSOR WITH HOLD FOR SELECT id FROM a ORDER BY id; COMMIT"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE a (id int); CREATE TABLE b (id int); INSERT INTO a VALUES (1);
                      CREATE ROLE ann LOGIN PASSWORD 'pw'; GRANT ALL ON a, b TO ann""")
        for _ in range(2):
            ann = c.connect(user="ann", password="pw")
            ann.execute(OPEN)
        if os.environ.get("CONTROL") != "1":
            db.execute("REVOKE SELECT ON b FROM ann")
        try:
            assert ann.execute("FETCH 1 c").fetchall() == [(1,)]
        except psycopg.Error as error:
            return [f"FETCH was denied to a role that had the privilege: {error.sqlstate}"]
        return []


run(check)
