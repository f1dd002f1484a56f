"""After another's RENAME COLUMN, COMMIT saves a dose of 5 as 900.

Expected: 40001, or 5. The name moves to the outer table, and a `*` keeps the set of columns used the same.
CONTROL=1 leaves out the rename.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as other:
        db.execute("CREATE TABLE rx (id INT PRIMARY KEY, dose INT); INSERT INTO rx VALUES (1, 900)")
        db.execute("CREATE TABLE advice (dose INT); INSERT INTO advice VALUES (5)")
        db.execute("BEGIN")
        db.execute(
            "UPDATE rx SET dose = (SELECT dose FROM (SELECT * FROM advice) a) WHERE dose > 100"
        )
        if os.environ.get("CONTROL") != "1":
            other.execute("ALTER TABLE advice RENAME dose TO amount")
        try:
            db.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return []
        rows = db.execute("SELECT dose FROM rx").fetchall()
        return (
            [] if rows == [(5,)] else [f"the update was answered when it meant 5, and saved {rows}"]
        )


run(check)
