"""A request asks the catalog whether a table exists, and fails in a savepoint of its fallback. The table is made, and a retry takes the other
branch and is saved. Expected: nothing is saved under that id. CONTROL=1 makes the query read a table of the application too.
"""

import os
from contextlib import closing

import psycopg
from rig import Cluster, run

ASK = "SELECT count(*) FROM pg_catalog.pg_class WHERE relname = 'sales'"
if os.environ.get("CONTROL") == "1":
    ASK += " AND EXISTS (SELECT 1 FROM old_sales)"


def attempt(c: Cluster) -> str:
    with closing(c.connect()) as db:
        try:
            db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
            [(exists,)] = db.execute(ASK)
            with db.transaction():
                db.execute(f"INSERT INTO {'sales' if exists else 'old_sales'} VALUES (1)")
            db.execute("COMMIT")
        except psycopg.Error as error:
            return str(error.sqlstate)
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE old_sales (n INT UNIQUE); INSERT INTO old_sales VALUES (1)")
        outcomes = [attempt(c)]
        assert outcomes == ["23505"], outcomes
        other.execute("CREATE TABLE sales (n INT)")
        outcomes += [attempt(c), attempt(c)]
        print(outcomes)
        return [f"one request id gave {outcomes}"] * ("committed" in outcomes)


run(check)
