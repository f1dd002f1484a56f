"""A long query that meets a slow log inside a savepoint makes its transaction panic later.

Steps: BEGIN; insert; while the log is away, `SAVEPOINT s; SELECT <1 MB>` gets YD003; the log is back; ROLLBACK TO s; COMMIT.
Expected: the row is saved. Got: XX000, "task panicked ... only queries stream".
CONTROL=1 selects one row.
"""

import os

import psycopg
from rig import Cluster, run


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE note (k INT); CREATE TABLE big (k INT PRIMARY KEY, s TEXT)")
        db.execute("INSERT INTO big SELECT generate_series(1, 3000), repeat('x', 400)")
        db.execute("SET daybook.wait_limit = '500ms'")
        db.execute("BEGIN; INSERT INTO note VALUES (1)")
        c.pause("log1")
        try:
            db.execute(
                "SAVEPOINT s; SELECT * FROM big"
                + " WHERE k = 1" * (os.environ.get("CONTROL") == "1")
            )
        except psycopg.Error as error:
            assert error.sqlstate == "YD003", error
        c.resume("log1")
        c.settle()
        try:
            db.execute("ROLLBACK TO s")
            db.execute("COMMIT")
        except psycopg.Error as error:
            db.execute("ROLLBACK")
            return [f"{error.sqlstate} {error.diag.message_primary}"] * (error.sqlstate == "XX000")
        return []


run(check)
