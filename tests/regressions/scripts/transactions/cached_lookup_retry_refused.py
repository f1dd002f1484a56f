"""A try takes a serial, looks up a value that it then caches, handles 23505 on a line with that serial, and loses its connection.
Its retry needs no lookup. Expected: it commits. Got: 22023 for good. CONTROL=1 looks the value up each time.
"""

import os
from contextlib import closing

import psycopg
from rig import Cluster, run

CACHE: dict[str, int] = {}


def attempt(c: Cluster, *, is_lost: bool = False) -> str:
    with closing(c.connect()) as db:
        try:
            db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
            [(sale,)] = db.execute("INSERT INTO sales DEFAULT VALUES RETURNING k")
            if not CACHE or os.environ.get("CONTROL") == "1":
                [(CACHE["item"],)] = db.execute("SELECT k FROM items")
            for item in [CACHE["item"]] * 2:
                try:
                    with db.transaction():
                        db.execute("INSERT INTO lines VALUES (%s, %s, 1)", [sale, item])
                except psycopg.errors.UniqueViolation:
                    db.execute("UPDATE lines SET n = n + 1 WHERE sale = %s", [sale])
            if is_lost:
                return "lost"
            db.execute("COMMIT")
        except psycopg.Error as error:
            return str(error.sqlstate)
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE sales (k SERIAL PRIMARY KEY)")
        other.execute("CREATE TABLE items (k INT); INSERT INTO items VALUES (7)")
        other.execute("CREATE TABLE lines (sale INT, item INT, n INT, PRIMARY KEY (sale, item))")
        assert attempt(c, is_lost=True) == "lost"
        outcomes = []
        while len(outcomes) < 4 and "committed" not in outcomes:
            outcomes.append(attempt(c))
        print(outcomes)
        return [f"no try had failed, but retries got {outcomes}"] * ("committed" not in outcomes)


run(check)
