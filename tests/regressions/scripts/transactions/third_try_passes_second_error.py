"""A try reads a flag, handles an error and is lost. After a migration, a second reads the flag changed, and fails in that branch.
The flag changes back, and a third try is saved. Expected: 22023. CONTROL=1 leaves out the first try.
"""

import os
from contextlib import closing, suppress

import psycopg
from rig import Cluster, run


def attempt(c: Cluster, *, is_lost: bool = False) -> str:
    with closing(c.connect()) as db:
        try:
            db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
            [(is_low,)] = db.execute("SELECT n < 5 FROM stock")
            with suppress(psycopg.errors.UniqueViolation), db.transaction():
                db.execute("INSERT INTO tags VALUES (1)")
            if is_lost:
                return "lost"
            if is_low:
                with db.transaction():
                    db.execute("INSERT INTO reorders VALUES (1)")
            db.execute("INSERT INTO sales VALUES (1)")
            db.execute("COMMIT")
        except psycopg.Error as error:
            return str(error.sqlstate)
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        for table in "tags", "reorders":
            other.execute(f"CREATE TABLE {table} (n INT UNIQUE); INSERT INTO {table} VALUES (1)")
        other.execute("CREATE TABLE sales (n INT); CREATE TABLE stock (n INT)")
        other.execute("INSERT INTO stock VALUES (9)")
        if os.environ.get("CONTROL") != "1":
            assert attempt(c, is_lost=True) == "lost"
        other.execute("UPDATE stock SET n = 2; CREATE TABLE unrelated (k INT)")
        outcomes = [attempt(c)]
        assert outcomes == ["23505"], outcomes
        other.execute("UPDATE stock SET n = 50")
        outcomes += [attempt(c), attempt(c)]
        print(outcomes)
        return [f"one request id gave {outcomes}"] * ("committed" in outcomes)


run(check)
