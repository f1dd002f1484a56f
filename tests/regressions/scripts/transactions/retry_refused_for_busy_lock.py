"""A try takes an optional lock, handles an error under it, and loses its connection. Its retry finds the lock busy, skips that part,
and gets 22023, which no client retries. A further try is then saved. CONTROL=1 has nobody hold the lock.
"""

import os
from contextlib import closing, suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def body(db: psycopg.Connection) -> None:
    db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
    db.execute("SELECT n FROM stock")
    with (
        suppress(psycopg.errors.UniqueViolation, psycopg.errors.LockNotAvailable),
        db.transaction(),
    ):
        db.execute("SELECT n FROM tally FOR UPDATE NOWAIT")
        db.execute("INSERT INTO tags VALUES (1)")
    db.execute("INSERT INTO sales VALUES (1)")


def attempt(c: Cluster) -> str:
    with closing(c.connect()) as db:
        try:
            body(db)
            db.execute("COMMIT")
        except psycopg.Error as error:
            return str(error.sqlstate)
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE tags (k INT PRIMARY KEY); INSERT INTO tags VALUES (1)")
        other.execute("CREATE TABLE tally (n INT PRIMARY KEY); INSERT INTO tally VALUES (0)")
        other.execute(
            "CREATE TABLE stock (n INT); INSERT INTO stock VALUES (2); CREATE TABLE sales (k INT)"
        )
        with closing(c.connect()) as lost:
            body(lost)
        other.execute("UPDATE stock SET n = 50")
        with other.transaction():
            if not CONTROL:
                other.execute("SELECT n FROM tally FOR UPDATE")
            outcomes = [attempt(c), attempt(c)]
        outcomes += [attempt(c), attempt(c)]
        print(outcomes)
        return [f"true retries got {outcomes}"] * (
            "22023" in outcomes or "committed" not in outcomes
        )


run(check)
