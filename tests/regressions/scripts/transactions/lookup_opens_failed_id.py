"""A request has failed and rolled back through its savepoint. Once a later try runs one query after the error, and also rolls back,
the id takes other statements: they commit under it, and request_succeeded is true.

Expected: 22023. CONTROL=1 leaves out that query.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run


def attempt(db: psycopg.Connection, looks: bool) -> None:
    db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
    with suppress(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO rx VALUES (3)")
    with suppress(psycopg.Error):
        if looks:
            db.execute("SELECT count(*) FROM rx")
    db.execute("ROLLBACK")


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE rx (k INT PRIMARY KEY); INSERT INTO rx VALUES (3)")
        attempt(db, False)
        attempt(db, os.environ.get("CONTROL") != "1")
        db.execute("SET daybook.request_id = 'r'")
        with suppress(psycopg.errors.InvalidParameterValue):
            db.execute("INSERT INTO rx VALUES (4)")
        [(succeeded,)] = db.execute("SELECT daybook.request_succeeded('r')")
        return ["other statements were saved under the id of a failed request"] * bool(succeeded)


run(check)
