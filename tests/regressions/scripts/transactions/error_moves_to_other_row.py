"""A try draws a serial, skips an optional step since its lock is busy, handles 23505 for tag 1, and is cut. Its true retry gets the lock,
and inserts a new tag, with the same text. That gets tag 1's 23505. CONTROL=1 draws no serial.
"""

import os
from contextlib import suppress

import psycopg
from rig import Cluster, run

CONTROL = os.environ.get("CONTROL") == "1"


def attempt(c: Cluster, commits: bool) -> str:
    db = c.connect()
    try:
        db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
        db.execute(f"INSERT INTO sales VALUES ({7 if CONTROL else 'DEFAULT'}) RETURNING k")
        has_lock = False
        with suppress(psycopg.errors.LockNotAvailable), db.transaction():
            db.execute("SELECT 1 FROM promo FOR UPDATE NOWAIT")
            has_lock = True
        if has_lock:
            db.execute("INSERT INTO tags VALUES (%s)", [99])
        with suppress(psycopg.errors.UniqueViolation), db.transaction():
            db.execute("INSERT INTO tags VALUES (%s)", [1])
        if not commits:
            return "cut"
        db.execute("COMMIT")
        return "committed"
    except psycopg.Error as error:
        print(error.sqlstate, error)
        db.execute("ROLLBACK")
        return str(error.sqlstate)
    finally:
        db.close()


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE tags (k INT PRIMARY KEY); INSERT INTO tags VALUES (1)")
        db.execute(
            "CREATE TABLE sales (k SERIAL); CREATE TABLE promo (n INT); INSERT INTO promo VALUES (0)"
        )
        db.execute("BEGIN; SELECT 1 FROM promo FOR UPDATE")
        assert (first := attempt(c, False)) == "cut", first
        db.execute("ROLLBACK")
        outcomes = [attempt(c, True)]
        while outcomes[-1] == "40001" and len(outcomes) < 4:
            outcomes.append(attempt(c, True))
        print(outcomes)
        return [f"no try had failed, but the true retries got {outcomes}"] * (
            "committed" not in outcomes
        )


run(check)
