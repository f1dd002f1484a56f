"""A role that may only insert tags takes a serial, skips a busy lock, handles 23505 and loses its connection. Its retry gets the lock.
Expected: the id is closed, and the next one commits, once. CONTROL=1 leaves out the first try.
"""

from contextlib import suppress

import psycopg
from rig import Cluster, run
from tries import Db, Request, by_psycopg


def work(db: Db) -> None:
    [(sale,)] = db.execute("INSERT INTO sales DEFAULT VALUES RETURNING k")
    with suppress(psycopg.errors.LockNotAvailable), db.transaction():
        db.execute("SELECT n FROM tally FOR UPDATE NOWAIT")
    with suppress(psycopg.errors.UniqueViolation), db.transaction():
        db.execute("INSERT INTO tags VALUES (1, %s)", [sale])


def check() -> list[str]:
    with Cluster() as c, c.connect() as other:
        other.execute("CREATE TABLE tags (k INT UNIQUE, sale INT); INSERT INTO tags VALUES (1, 0)")
        other.execute("CREATE TABLE tally (n INT PRIMARY KEY); INSERT INTO tally VALUES (0)")
        other.execute("CREATE TABLE sales (k SERIAL); CREATE ROLE till LOGIN PASSWORD 'pw'")
        other.execute("GRANT ALL ON sales, tally TO till; GRANT INSERT ON tags TO till")
        send = by_psycopg(c, work, user="till", password="pw")
        request = Request(c, send, "SELECT count(*) FROM sales")
        with other.transaction():
            other.execute("SELECT n FROM tally FOR UPDATE")
            request.leave_unfinished()
        return request.finish([(1,)])


run(check)
