"""A request reads AS OF TIME 'now', handles a 22P02 whose message quotes a value made for that try, and loses its connection.
Another table is written. Expected: the id is closed, and the next one commits, once. Its repeat has another value, so it gets 22023.
CONTROL=1 leaves out the first try.
"""

import time
import uuid
from contextlib import suppress

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg


def work(db: Db) -> None:
    time.sleep(0.3)
    assert db.execute("SELECT n FROM stock AS OF TIME 'now'").fetchall() == [(2,)]
    with suppress(psycopg.errors.InvalidTextRepresentation), db.transaction():
        db.execute(f"INSERT INTO lines VALUES (('x' || '{uuid.uuid4()}')::int)")
    db.execute("INSERT INTO sales VALUES (1)")


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        for table in "stock", "lines", "sales", "unrelated":
            other.execute(f"CREATE TABLE {table} (n INT)")
        other.execute("INSERT INTO stock VALUES (2)")
        time.sleep(0.3)
        request = Request(c, by_psycopg(c, work), "SELECT n FROM sales")
        request.leave_unfinished()
        other.execute("INSERT INTO unrelated VALUES (1)")
        return request.finish([(1,)], repeat="22023")


run(check)
