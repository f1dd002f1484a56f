"""A date column whose default no timestamp holds is made a timestamp. Expected: a refusal, or inserts that work.
CONTROL=1 gives it an ordinary default.
"""

import os

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute(f"CREATE TABLE t (k INT, d DATE DEFAULT '{2027 if CONTROL else 302027}-01-05')")
        try:
            db.execute("ALTER TABLE t ALTER d TYPE TIMESTAMP")
        except psycopg.errors.DatetimeFieldOverflow:
            if CONTROL:
                raise
        try:
            db.execute("INSERT INTO t (k) VALUES (1)")
        except psycopg.Error as error:
            return [f"after the change an insert gets {error.sqlstate}"]
    return []


run(check)
