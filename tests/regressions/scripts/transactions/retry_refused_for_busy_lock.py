"""A try takes an optional lock, handles an error under it, and loses its connection. Its retry finds the lock busy, and skips that part.
Expected: the id is closed, with the lock busy or free, and the next one commits, once. CONTROL=1 leaves out the first try.
"""

from contextlib import suppress

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg


def work(db: Db) -> None:
    db.execute("SELECT n FROM stock")
    with (
        suppress(psycopg.errors.UniqueViolation, psycopg.errors.LockNotAvailable),
        db.transaction(),
    ):
        db.execute("SELECT n FROM tally FOR UPDATE NOWAIT")
        db.execute("INSERT INTO tags VALUES (1)")
    db.execute("INSERT INTO sales VALUES (1)")


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE tags (k INT PRIMARY KEY); INSERT INTO tags VALUES (1)")
        other.execute("CREATE TABLE tally (n INT PRIMARY KEY); INSERT INTO tally VALUES (0)")
        other.execute(
            "CREATE TABLE stock (n INT); INSERT INTO stock VALUES (2); CREATE TABLE sales (k INT)"
        )
        request = Request(c, by_psycopg(c, work), "SELECT k FROM sales")
        request.leave_unfinished()
        other.execute("UPDATE stock SET n = 50")
        with other.transaction():
            other.execute("SELECT n FROM tally FOR UPDATE")
            request.expect_closed()
        return request.finish([(1,)])


run(check)
