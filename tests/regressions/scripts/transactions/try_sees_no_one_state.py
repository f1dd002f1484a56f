"""Under a request id, a transaction is told that a key exists, and in the same snapshot that it does not.

Steps: a try catches a duplicate in a savepoint, and loses its connection before it commits. The row is deleted.
The client sends the request again, as the manual says.
Expected (P9, P13): results shown before COMMIT are those of one committed state, no older than the request.
Got: 23505 "Key (k)=(1) already exists", and then a count of 0 for that key. COMMIT does give 40001.
With CONTROL=1 the second try has another id.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def begin(db: psycopg.Connection, request: str) -> tuple[bool, int]:
    db.execute(f"BEGIN; SET LOCAL daybook.request_id = '{request}'")
    try:
        with db.transaction():
            db.execute("INSERT INTO t VALUES (1, 'mine')")
        existed = False
    except psycopg.errors.UniqueViolation:
        existed = True
    return existed, db.execute("SELECT count(*) FROM t WHERE k = 1").fetchall()[0][0]


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute(
            "CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'theirs')"
        )
        first = c.connect()
        assert begin(first, "r") == (True, 1)
        first.close()
        other.execute("DELETE FROM t")
        second = c.connect()
        try:
            existed, count = begin(second, "s" if CONTROL else "r")
        except psycopg.errors.SerializationFailure:
            return []
        return (
            [f"23505 for key 1, and then {count} rows with that key"]
            if existed and not count
            else []
        )


run(check)
