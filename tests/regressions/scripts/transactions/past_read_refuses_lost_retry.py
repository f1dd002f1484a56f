"""A request reads AS OF TIME 'now', handles a 22P02 whose message quotes a value made for that try, and loses its connection.
Another table is written. Expected: the retry commits, as on the build before. Got: 22023 for good. CONTROL=1 leaves out AS OF.
"""

import os
import time
import uuid
from contextlib import closing, suppress

import psycopg
from rig import Cluster, run

CLAUSE = "" if os.environ.get("CONTROL") == "1" else " AS OF TIME 'now'"


def attempt(c: Cluster, *, is_lost: bool = False) -> str:
    time.sleep(0.3)
    with closing(c.connect()) as db:
        try:
            db.execute("BEGIN; SET LOCAL daybook.request_id = 'r'")
            assert db.execute("SELECT n FROM stock" + CLAUSE).fetchall() == [(2,)]
            with suppress(psycopg.errors.InvalidTextRepresentation), db.transaction():
                db.execute(f"INSERT INTO lines VALUES (('x' || '{uuid.uuid4()}')::int)")
            db.execute("INSERT INTO sales VALUES (1)")
            if is_lost:
                return "lost"
            db.execute("COMMIT")
        except psycopg.Error as error:
            return str(error.sqlstate)
    return "committed"


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        for table in "stock", "lines", "sales", "unrelated":
            other.execute(f"CREATE TABLE {table} (n INT)")
        other.execute("INSERT INTO stock VALUES (2)")
        assert attempt(c, is_lost=True) == "lost"
        other.execute("INSERT INTO unrelated VALUES (1)")
        outcomes = [attempt(c) for _ in range(3)]
        print(outcomes)
        return [f"no try had failed, but retries got {outcomes}"] * ("committed" not in outcomes)


run(check)
