"""A READ ONLY transaction gets 40001, and is lost, when a write that it sends fails at Parse after a change of schema.

It is owed the statement's own error, and its savepoint. CONTROL=1 leaves out the unrelated CREATE TABLE.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as other:
        other.execute("CREATE TABLE t (k INT)")
        db.execute("BEGIN READ ONLY; SELECT count(*) FROM t; SAVEPOINT s")
        other.execute("INSERT INTO t VALUES (1)")
        if os.environ.get("CONTROL") != "1":
            other.execute("CREATE TABLE unrelated (k INT)")
        try:
            db.execute("INSERT INTO missing VALUES (%s)", [1])
        except psycopg.Error as error:
            db.execute("ROLLBACK")
            return ["expected 42P01 or 25006, got 40001"] if error.sqlstate == "40001" else []
        return ["the write succeeded"]


run(check)
