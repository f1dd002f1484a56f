"""Two tries go on from a refused lock and roll back after a handled error. A third adds a write before the lock, and commits under the id.
Expected: nothing is saved under it. CONTROL=1 leaves the lock free.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(db: psycopg.Connection, before: list[str], after: list[str]) -> None:
    db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
    try:
        for sql in before:
            db.execute(sql)
        with suppress(psycopg.errors.LockNotAvailable), db.transaction():
            db.execute("SELECT 1 FROM promo FOR UPDATE NOWAIT")
        with suppress(psycopg.errors.UniqueViolation), db.transaction():
            db.execute("INSERT INTO rx VALUES (3)")
        for sql in after:
            db.execute(sql)
    except psycopg.Error as error:
        print(error.sqlstate)
        db.execute("ROLLBACK")


def check() -> list[str]:
    pay = "INSERT INTO paid VALUES (10)"
    with Cluster() as c, c.connect() as db, c.connect() as holder:
        db.execute("CREATE TABLE rx (k INT PRIMARY KEY); INSERT INTO rx VALUES (3)")
        db.execute(
            "CREATE TABLE paid (n INT); CREATE TABLE promo (n INT); INSERT INTO promo VALUES (0)"
        )
        if not CONTROL:
            holder.execute("BEGIN; SELECT 1 FROM promo FOR UPDATE")
        attempt(db, [pay], ["ROLLBACK"])
        attempt(db, [pay], ["SELECT count(*) FROM rx", "ROLLBACK"])
        for _ in range(2):
            attempt(db, [pay, "INSERT INTO paid VALUES (999)"], ["COMMIT"])
        saved = db.execute("SELECT n FROM paid").fetchall()
        return [f"{saved} was saved under the id of other statements"] * bool(saved)


run(check)
