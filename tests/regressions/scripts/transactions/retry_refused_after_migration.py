"""A try handles two errors, one of them in a branch, and loses its connection. After an unrelated CREATE TABLE, its retry is given
today's answer, skips the branch, borrows the other error, and gets 22023 at each commit. CONTROL=1 leaves out the CREATE TABLE.
"""

import os
from contextlib import closing, suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def body(db: psycopg.Connection) -> None:
    db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
    [(n,)] = db.execute("SELECT n FROM stock")
    if n < 5:
        with suppress(psycopg.errors.UniqueViolation), db.transaction():
            db.execute("INSERT INTO reorders VALUES (1)")
    with suppress(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO tags VALUES (1)")
    db.execute("INSERT INTO sales VALUES (1)")


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        for table in ("tags", "reorders"):
            other.execute(
                f"CREATE TABLE {table} (k INT PRIMARY KEY); INSERT INTO {table} VALUES (1)"
            )
        other.execute(
            "CREATE TABLE stock (n INT); INSERT INTO stock VALUES (2); CREATE TABLE sales (k INT)"
        )
        with closing(c.connect()) as lost:
            body(lost)
        other.execute("UPDATE stock SET n = 50; DELETE FROM tags")
        if not CONTROL:
            other.execute("CREATE TABLE unrelated (k INT)")
        outcomes = []
        for _ in range(4):
            with closing(c.connect()) as db:
                try:
                    body(db)
                    db.execute("COMMIT")
                    return []
                except psycopg.Error as error:
                    outcomes.append(error.sqlstate)
        return [f"no try had failed, but the true retries got {outcomes}"]


run(check)
