"""A request that failed in a savepoint is saved by its next try, if the first had gone on from a timeout or a refused lock.

That statement left no step, so the later try reaches the failing INSERT at another place, and is not given its error.
CONTROL=1 has nobody hold the lock during the first try.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run


def attempt(db: psycopg.Connection) -> str:
    with db.transaction():
        db.execute("SET LOCAL daybook.request_id = 'r'")
        with suppress(psycopg.errors.LockNotAvailable), db.transaction():
            db.execute("SELECT n FROM tally FOR UPDATE NOWAIT")
        try:
            with db.transaction():
                db.execute("INSERT INTO rx VALUES (6)")
        except psycopg.errors.UniqueViolation:
            db.execute("SELECT count(*) FROM rx")
            raise psycopg.Rollback from None
        return "committed"
    return "23505"


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as other:
        other.execute("CREATE TABLE rx (k INT PRIMARY KEY); INSERT INTO rx VALUES (6)")
        other.execute("CREATE TABLE tally (n INT PRIMARY KEY); INSERT INTO tally VALUES (0)")
        with other.transaction():
            if os.environ.get("CONTROL") != "1":
                other.execute("SELECT n FROM tally FOR UPDATE")
            assert attempt(db) == "23505"
        other.execute("DELETE FROM rx")
        with suppress(psycopg.Error):
            attempt(db)
        [(rows,)] = other.execute("SELECT count(*) FROM rx")
        return ["the request failed with 23505, and its next try was saved"] * rows


run(check)
