"""A try skips a busy optional lock, and fails with 23505 at its second line, which uses a serial, and closes. The clash is removed, the lock is freed,
and a retry is saved. CONTROL=1 keeps the lock busy.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(db: psycopg.Connection) -> str:
    db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
    try:
        [(k,)] = db.execute("INSERT INTO sales DEFAULT VALUES RETURNING k")
        db.execute("INSERT INTO lines VALUES (%s, %s)", [k, 2])
        with suppress(psycopg.errors.LockNotAvailable), db.transaction():
            db.execute("SELECT 1 FROM promo FOR UPDATE NOWAIT")
        with db.transaction():
            db.execute("INSERT INTO lines VALUES (%s, %s)", [k, 1])
        db.execute("COMMIT")
        return "committed"
    except psycopg.Error as error:
        return str(error.sqlstate)
    finally:
        db.close()


def check() -> list[str]:
    with Cluster() as c, c.connect() as db, c.connect() as holder:
        db.execute(
            "CREATE TABLE lines (sale INT, item INT UNIQUE); INSERT INTO lines VALUES (0, 1)"
        )
        db.execute(
            "CREATE TABLE sales (k SERIAL); CREATE TABLE promo (n INT); INSERT INTO promo VALUES (0)"
        )
        holder.execute("BEGIN; SELECT 1 FROM promo FOR UPDATE")
        assert (first := attempt(c.connect())) == "23505", first
        db.execute("DELETE FROM lines")
        if not CONTROL:
            holder.execute("ROLLBACK")
        outcomes = [attempt(c.connect()) for _ in range(3)]
        print(outcomes)
        return [f"23505, and then {outcomes}"] * ("committed" in outcomes)


run(check)
