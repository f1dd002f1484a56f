"""A try handles two errors, one of them in a branch, and loses its connection. After an unrelated CREATE TABLE, its retry skips the branch,
and meets neither error.
Expected: the id is closed, and the next one commits, once. CONTROL=1 leaves out the first try.
"""

from contextlib import suppress

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg


def work(db: Db) -> None:
    [(n,)] = db.execute("SELECT n FROM stock")
    if n < 5:
        with suppress(psycopg.errors.UniqueViolation), db.transaction():
            db.execute("INSERT INTO reorders VALUES (1)")
    with suppress(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO tags VALUES (1)")
    db.execute("INSERT INTO sales VALUES (1)")


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        for table in ("tags", "reorders"):
            other.execute(
                f"CREATE TABLE {table} (k INT PRIMARY KEY); INSERT INTO {table} VALUES (1)"
            )
        other.execute(
            "CREATE TABLE stock (n INT); INSERT INTO stock VALUES (2); CREATE TABLE sales (k INT)"
        )
        request = Request(c, by_psycopg(c, work), "SELECT sales.k, tags.k FROM sales, tags")
        request.leave_unfinished()
        other.execute("UPDATE stock SET n = 50; DELETE FROM tags")
        other.execute("CREATE TABLE unrelated (k INT)")
        return request.finish([(1, 1)])


run(check)
