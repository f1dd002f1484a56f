"""A request reads the stock AS OF TIME 'now', and fails in a savepoint of the branch for low stock. The stock changes, and a retry takes the
other branch and is saved. Expected: nothing is saved under that id. CONTROL=1 leaves out the AS OF clause.
"""

import os
import time
from contextlib import closing

import psycopg
from rig import Cluster, run

CLAUSE = "" if os.environ.get("CONTROL") == "1" else " AS OF TIME 'now'"


def attempt(c: Cluster) -> str:
    time.sleep(0.3)
    with closing(c.connect()) as db:
        try:
            db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
            [(n,)] = db.execute("SELECT n FROM stock" + CLAUSE)
            if n < 5:
                with db.transaction():
                    db.execute("INSERT INTO reorders VALUES (1)")
            db.execute("INSERT INTO sales VALUES (1)")
            db.execute("COMMIT")
        except psycopg.Error as error:
            return str(error.sqlstate)
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE reorders (n INT UNIQUE); INSERT INTO reorders VALUES (1)")
        other.execute("CREATE TABLE sales (n INT); CREATE TABLE stock (n INT)")
        other.execute("INSERT INTO stock VALUES (2)")
        outcomes = [attempt(c)]
        assert outcomes == ["23505"], outcomes
        other.execute("UPDATE stock SET n = 50")
        outcomes += [attempt(c), attempt(c)]
        print(outcomes)
        return [f"one request id gave {outcomes}"] * ("committed" in outcomes)


run(check)
