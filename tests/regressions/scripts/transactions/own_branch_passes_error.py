"""A try gets 23505 in a savepoint, and loses its connection. Its retry leaves that statement out, for a reason of the client's own, and commits.
Expected: 22023, since the first try may have failed. CONTROL=1 sends the statement again, and gives up at its error.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(c: Cluster, inserts: bool) -> None:
    with c.connect() as db, suppress(psycopg.Error):
        db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
        db.execute("INSERT INTO paid VALUES (10)")
        try:
            if inserts:
                db.execute("SAVEPOINT s; INSERT INTO rx VALUES (3)")
        except psycopg.errors.UniqueViolation:
            db.close()
        db.execute("COMMIT")


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (k INT PRIMARY KEY); INSERT INTO rx VALUES (3)")
        db.execute("CREATE TABLE paid (n INT)")
        attempt(c, True)
        attempt(c, CONTROL)
        saved = db.execute("SELECT n FROM paid").fetchall()
        return [f"{saved} was saved under the id of other statements"] * bool(saved)


run(check)
