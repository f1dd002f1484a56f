"""A request handles 23505, and then 23514 on a row with the client's own time. Two tries lose their connections.
Expected: both ids are closed, and the third commits, once. Its repeat has another time, so it gets 22023. CONTROL=1 loses no try.
"""

from contextlib import suppress
from datetime import UTC, datetime

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg


def work(db: Db) -> None:
    with suppress(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO tags VALUES (1)")
    with suppress(psycopg.errors.CheckViolation), db.transaction():
        db.execute("INSERT INTO lines VALUES (0, %s)", [datetime.now(UTC)])
    db.execute("INSERT INTO sales VALUES (1)")


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE tags (k INT UNIQUE); INSERT INTO tags VALUES (1)")
        other.execute("CREATE TABLE lines (n INT CHECK (n > 0), made TIMESTAMPTZ)")
        other.execute("CREATE TABLE sales (k INT)")
        request = Request(c, by_psycopg(c, work), "SELECT k FROM sales")
        for _ in range(2):
            request.leave_unfinished()
            request.expect_closed()
        return request.finish([(1,)], repeat="22023")


run(check)
