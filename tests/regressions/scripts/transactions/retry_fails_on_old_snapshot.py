"""A try handles an error in a savepoint and loses its connection. Its retry reads that old snapshot, and so fails for good with
an error that no try would have met on today's state: the parent row was acknowledged before the retry began.

Expected: the request commits, perhaps after one 40001. CONTROL=1 leaves the row that the handled error was about.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run


def begin(db: psycopg.Connection) -> None:
    db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
    with suppress(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO tags VALUES (1)")


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE tags (k INT PRIMARY KEY); INSERT INTO tags VALUES (1)")
        other.execute("CREATE TABLE patients (k INT PRIMARY KEY)")
        other.execute("CREATE TABLE visits (k INT REFERENCES patients)")
        lost = c.connect()
        begin(lost)
        lost.close()
        other.execute("INSERT INTO patients VALUES (5)")
        if os.environ.get("CONTROL") != "1":
            other.execute("DELETE FROM tags")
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
