"""A try draws a serial, skips an optional step since its lock is busy, handles 23505 for tag 1, and is cut. Its retry gets the lock,
and inserts a new tag, with the same text. That must not get tag 1's 23505.
Expected: the id is closed, and the next one commits, once. CONTROL=1 leaves out the first try.
"""

from contextlib import suppress

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg


def work(db: Db) -> None:
    db.execute("INSERT INTO sales VALUES (DEFAULT) RETURNING k")
    has_lock = False
    with suppress(psycopg.errors.LockNotAvailable), db.transaction():
        db.execute("SELECT 1 FROM promo FOR UPDATE NOWAIT")
        has_lock = True
    if has_lock:
        db.execute("INSERT INTO tags VALUES (%s)", [99])
    with suppress(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO tags VALUES (%s)", [1])


def check() -> list[str]:
    with Cluster() as c, c.connect() as db:
        db.execute("CREATE TABLE tags (k INT PRIMARY KEY); INSERT INTO tags VALUES (1)")
        db.execute(
            "CREATE TABLE sales (k SERIAL); CREATE TABLE promo (n INT); INSERT INTO promo VALUES (0)"
        )
        saved = "SELECT (SELECT count(*) FROM sales), k FROM tags"
        request = Request(c, by_psycopg(c, work), saved)
        with db.transaction():
            db.execute("SELECT 1 FROM promo FOR UPDATE")
            request.leave_unfinished()
        return request.finish([(1, 1), (1, 99)])


run(check)
