"""A running query of one table's feed is refused, once its role loses another table.

Steps: a role that may read `a` and `b` opens a cursor over the feed of `a`. It loses SELECT on `b`, and fetches.
Expected: the row of `a`. Got: a refusal. CONTROL=1 revokes nothing.
"""

import os

import psycopg
from rig import Cluster, run

OPEN = """BEGIN;
    DECLARE c CURSOR FOR SELECT (new ->> 'id')::int FROM daybook.changes(0, 'a') WHERE op = 'insert'"""


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("""CREATE TABLE a (id int); CREATE TABLE b (id int); INSERT INTO a VALUES (1);
                      CREATE ROLE ann LOGIN PASSWORD 'pw'; GRANT ALL ON a, b TO ann""")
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
