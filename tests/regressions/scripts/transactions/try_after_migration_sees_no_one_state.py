"""After any change of the schema, a later try is told that a key exists, and then that it does not.

Steps: a try catches a duplicate in a savepoint, and loses its connection. The row is deleted, and another table is made.
The client sends the request again.
Expected (P9, P13): results shown before COMMIT are those of one committed state.
Got: 23505, and then a count of 0 for that key. COMMIT does give 40001.
CONTROL=1 makes no table.
"""

import os

import psycopg
from rig import Cluster, run


def attempt(c: Cluster) -> tuple[bool, int]:
    db = c.connect()
    db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
    try:
        with db.transaction():
            db.execute("INSERT INTO t VALUES (1)")
        existed = False
    except psycopg.errors.UniqueViolation:
        existed = True
    [(count,)] = db.execute("SELECT count(*) FROM t WHERE k = 1")
    db.close()  # As when the connection is lost
    return existed, count


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)")
        assert attempt(c) == (True, 1)
        other.execute("DELETE FROM t")
        if os.environ.get("CONTROL") != "1":
            other.execute("CREATE TABLE unrelated (k int)")
        return ["23505 for key 1, and then no row with that key"] * (attempt(c) == (True, 0))


run(check)
