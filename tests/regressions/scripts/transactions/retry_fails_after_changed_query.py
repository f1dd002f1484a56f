"""A try reads a counter, handles an error and loses its connection. The counter moves, and a parent row is acknowledged.
The retry gets 23503 for that parent, for good. CONTROL=1 leaves the counter alone.
"""

import os
from contextlib import closing, suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def begin(db: psycopg.Connection) -> None:
    db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
    db.execute("SELECT n FROM tally")
    with suppress(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO tags VALUES (1)")


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE tags (k INT PRIMARY KEY); INSERT INTO tags VALUES (1)")
        other.execute("CREATE TABLE tally (n INT); INSERT INTO tally VALUES (0)")
        other.execute(
            "CREATE TABLE patients (k INT PRIMARY KEY); CREATE TABLE visits (k INT REFERENCES patients)"
        )
        with closing(c.connect()) as lost:
            begin(lost)
        other.execute("INSERT INTO patients VALUES (5)")
        if not CONTROL:
            other.execute("UPDATE tally SET n = 1")
        outcomes = []
        for _ in range(4):
            with c.connect() as db:
                try:
                    begin(db)
                    db.execute("INSERT INTO visits VALUES (5)")
                    db.execute("COMMIT")
                    return []
                except psycopg.Error as error:
                    outcomes.append(error.sqlstate)
                    db.execute("ROLLBACK")
        return [f"patient 5 exists, but the retries got {outcomes}"]


run(check)
