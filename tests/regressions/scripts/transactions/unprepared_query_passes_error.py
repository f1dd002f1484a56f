"""A request's query fails in a savepoint, so it takes a fallback, which fails with 23505. The query's cause is mended, and a retry takes the
main branch and is saved. Expected: nothing is saved under that id. CONTROL=1 makes the first error 22012 in place of 42P01.
"""

import os
from contextlib import closing

import psycopg
from rig import Cluster, run

ASK = (
    "SELECT 1 / count(*) FROM sales" if os.environ.get("CONTROL") == "1" else "SELECT * FROM rules"
)


def attempt(c: Cluster) -> str:
    with closing(c.connect()) as db:
        try:
            db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
            try:
                with db.transaction():
                    db.execute(ASK + " WHERE n > %s", [0])
            except (psycopg.errors.UndefinedTable, psycopg.errors.DivisionByZero):
                with db.transaction():
                    db.execute("INSERT INTO reviews VALUES (1)")
            db.execute("INSERT INTO sales VALUES (1)")
            db.execute("COMMIT")
        except psycopg.Error as error:
            return str(error.sqlstate)
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE reviews (n INT UNIQUE); INSERT INTO reviews VALUES (1)")
        other.execute("CREATE TABLE sales (n INT)")
        outcomes = [attempt(c)]
        assert outcomes == ["23505"], outcomes
        other.execute("CREATE TABLE rules (n INT); INSERT INTO sales VALUES (5)")
        outcomes += [attempt(c), attempt(c)]
        print(outcomes)
        return [f"one request id gave {outcomes}"] * ("committed" in outcomes)


run(check)
