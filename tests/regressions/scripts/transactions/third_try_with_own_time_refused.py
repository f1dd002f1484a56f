"""A request handles 23505, and then 23514 on a row with the client's own time. Two tries lose their connections, and no data, schema or lock
changes. Expected: the third commits, as on the build before. Got: 22023 for good. CONTROL=1 loses only one try.
"""

import os
from contextlib import closing, suppress
from datetime import UTC, datetime

import psycopg
from rig import Cluster, run


def attempt(c: Cluster, *, is_lost: bool = False) -> str:
    with closing(c.connect()) as db:
        try:
            db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
            with suppress(psycopg.errors.UniqueViolation), db.transaction():
                db.execute("INSERT INTO tags VALUES (1)")
            with suppress(psycopg.errors.CheckViolation), db.transaction():
                db.execute("INSERT INTO lines VALUES (0, %s)", [datetime.now(UTC)])
            db.execute("INSERT INTO sales VALUES (1)")
            if is_lost:
                return "lost"
            db.execute("COMMIT")
        except psycopg.Error as error:
            return str(error.sqlstate)
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE tags (k INT UNIQUE); INSERT INTO tags VALUES (1)")
        other.execute("CREATE TABLE lines (n INT CHECK (n > 0), made TIMESTAMPTZ)")
        other.execute("CREATE TABLE sales (k INT)")
        for _ in range(1 if os.environ.get("CONTROL") == "1" else 2):
            assert attempt(c, is_lost=True) == "lost"
        outcomes = []
        while len(outcomes) < 4 and "committed" not in outcomes:
            outcomes.append(attempt(c))
        print(outcomes)
        return [f"no try had failed, but retries got {outcomes}"] * ("committed" not in outcomes)


run(check)
